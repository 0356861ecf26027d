# Bounding connections

**A node keeps 512 outgoing connections and closes the one that has been idle longest, and a server asks its clients to close theirs.** Dials
to silent or refusing peers are limited in total, since a limit for each peer grows with the cluster.

A node of the [simulated fleet](scaling-runs.md) held 5,700 connections, before each class of traffic had its own. A connection
was closed only after 3 to 6 idle minutes. A node that ran out of descriptors stopped accepting, and its own calls failed as if
their peers were down. The client library lives in a process that may have only the usual 1,024.

## The options

They were compared by reasoning, and only the chosen ones were built.

| At the limit | |
|---|---|
| A call waits for a free connection | A strict bound, but the wait looks like a silent peer. Calls to three dead racks would hold every place for 2 s |
| **The client closes the connection that has been idle longest** | Chosen. No call is open there, so none can fail |
| **If none is idle, classes share a connection** | Chosen. What is beyond the limit is then one connection for each peer with an open call |
| The server closes an idle connection | A request may be on its way. It would fail, and cannot be sent again, as requests are delivered at most once |
| **The server asks the client to close it**, as HTTP/2's GOAWAY does | Chosen. It accepts a third more than its limit, for those that are about to close |
| A shorter idle time | It bounds nothing in a burst, and a session that reads seldom would pay a handshake for each read |

A node keeps 512 outgoing connections. That covers the open extents of the 15 sessions that it is steward of at the target,
twice over. On average it then has as many from other nodes, whatever the size of the cluster.

## Dialling a dead host

A dial opened eight sockets in its 2 s, in case a SYN was lost, and every process kept dialling each dead peer. That was 1,000 to 1,600 sockets a second on each of
[20 real machines](real-fleet.md). The kernel repeats a SYN after a second, so sockets after that added nothing, and a dial now opens five. After one has timed out,
the next to that peer opens two. A returning host then gets a SYN within 0.5 s, where it was 0.4 s. Failing calls at once for a while would cost less still, but would
hide the return for that long.

## Dialling when everything is silent

Among [200 real machines](real-fleet.md), two fell behind, found every peer silent, and then opened 10,000 sockets a second. That kept their links
overloaded, and neither recovered. The cost of a silent peer was bounded, but their number was not: each client kept dialling its 200 holders, and its
requests to gateways went through all 4,000 seeds. That was 290 sockets a second for each client.

| option | |
|---|---|
| One limit on all pending dials | Dials to three dead racks would hold up those to live peers, as above |
| A longer pause for each peer after every failure | The total still grows with the peers, and each new seed starts afresh |
| Use only a sample of the seeds | It leaves the holders and the nodes' own dials, and a client might miss the only live seed |
| **A limit on the dials that are unlikely to succeed** | Chosen. It is in one place, `io/net/dialer.h`, and bounds every caller |

At most 32 dials run at once to peers whose last dial timed out, and at most 32 to other peers while most dials time out. While any are waiting, each opens
one socket. So a process that stays cut off opens about 32 sockets a second at most, whatever the size of the cluster. A dial that succeeds
frees its turn within a round trip, so the queue empties quickly once the link is back.

Only a peer's first timeout counts towards "most dials". At first every one did, so dead racks kept the limit in force for good, and after a second failure a dial to a live
peer waited 2 s behind those to the newly dead. That can still happen if fewer than about 32 dials succeed between the two failures.

Measured on real processes on one busy machine, in one run each. There were 20 racks of 8 nodes, and one host with 15 sessions was cut off for 45 s:

| its client | sockets a second | calls that were waiting ended after the cut, median and slowest |
|---|--:|---|
| before | 145 | 0.15 s, 0.84 s |
| **with the limit** | 16 | 0.94 s, 1.28 s |

**Whether this prevents the collapse is unverified,** since the 200 machines were not run again. It does not reduce what the rest of the cluster sends to such a
machine, and that may matter: one of the two stayed overloaded after its clients had ended, with its nodes still opening 2,200 sockets a second.

## Dialling when everything refuses

A machine that outlived its run on 20 racks opened up to 15,000 sockets a second. A refusal takes one round trip, so a limit on pending dials does not bind.
Killing 16 of 20 racks of 12 nodes for 20 s reproduces it. Before a placement answers that there are too few racks, it asks even the nodes that are down, and
every stuck owner keeps asking for one. Placement's probes were 93% of the nodes' dials.

| option | |
|---|---|
| A placement gives up after some refusals | It might miss the only live nodes, and it leaves the other callers |
| A growing pause for each peer | It delays a single node's return, and the total still grows with the peers |
| Dials wait for a turn, as those to silent peers do | A refusal would look like silence, which callers take longer to act on |
| **While many peers refuse, most dials to them fail without a socket** | Chosen. It is in `io/net/dialer.h` too |

With up to 128 refusing peers nothing changes, so neither does the return of a node or of a few racks. With more, each is due once in 10 ms times their number, and one that is
not due is dialled if no other was in the last 10 ms. That is at most 200 dials a second, besides the first to each peer. The first that connects again ends the limit for all.

Measured on real processes on one busy machine, in one run each of that scene, with 240 sessions:

| | nodes' dials in the run | placement's probes | writes that were waiting ended after the restart, median and slowest |
|---|--:|--:|---|
| before | 1,781,000 | 1,655,000 | 1.3 s, 2.2 s |
| **with the limit** | 141,000 | 1,935,000 | 0.9 s, 1.7 s |

The probes are as many as before, and now cost only processor time. The 240 clients each stayed under the limit, and made some 270,000 dials in both runs.
One node that returns alone among thousands that refuse may be passed over for a round, which is 40 s for 4,000.

## What is not bounded

A process that has calls open to more peers at once than it has descriptors still fails those calls. A client that is paused
does not close what it is asked to, so the server waits for its own ten idle minutes. The fleet simulator has its own transport,
with the same limits on outgoing connections. [The page on scaling](../docs/operating/scaling.md) has its counts.
