# Bounding connections

**A node keeps 512 outgoing connections and closes the one that has been idle longest, and a server asks its clients to close theirs.** Three
limiters on dialling were built too, and have since given way to [one budget](../flow/lateness.md).

A node of the [simulated fleet](../../runs/scaling-runs.md) held 5,700 connections, and the client library may have only 1,024 descriptors. The
options were compared by reasoning. A process with calls open to more peers than it has descriptors still fails those calls.

| At the limit | |
|---|---|
| A call waits for a free connection | A strict bound, but the wait looks like a silent peer. Calls to three dead racks would hold every place for 2 s |
| **The client closes the connection that has been idle longest** | Chosen. No call is open there, so none can fail |
| **If none is idle, classes share a connection** | Chosen. What is beyond the limit is then one connection for each peer with an open call |
| The server closes an idle connection | A request may be on its way. It would fail, and cannot be sent again, as requests are delivered at most once |
| **The server asks the client to close it**, as HTTP/2's GOAWAY does | Chosen. It accepts a third more than its limit, for those that are about to close |
| A shorter idle time | It bounds nothing in a burst, and a session that reads seldom would pay a handshake for each read |

## Dialling when everything is silent

A dial opened eight sockets in its 2 s, which made 1,000 to 1,600 a second on each of [20 real machines](../../runs/real-fleet.md). Five, and two
after a timeout, found a returning host within 0.5 s in place of 0.4. Among 200 machines, two then found every peer silent, opened 10,000
sockets a second, and never recovered.

| option | |
|---|---|
| One limit on all pending dials | Dials to three dead racks would hold up those to live peers, as above |
| A longer pause for each peer after every failure | The total still grows with the peers, and each new seed starts afresh |
| Use only a sample of the seeds | It leaves the holders and the nodes' own dials, and a client might miss the only live seed |
| **A limit on the dials that are unlikely to succeed** | Chosen. It bounded every caller |

At most 32 such dials ran at once. Measured once on 160 nodes, with one host cut off for 45 s:

| its client | sockets a second | calls that were waiting ended after the cut, median and slowest |
|---|--:|---|
| before | 145 | 0.15 s, 0.84 s |
| **with the limit** | 16 | 0.94 s, 1.28 s |

## Dialling when everything refuses

A refusal takes one round trip, so that limit did not bind, and a machine that outlived its cluster opened 15,000 sockets a second.

| option | |
|---|---|
| A placement gives up after some refusals | It might miss the only live nodes, and it leaves the other callers |
| A growing pause for each peer | It delays a single node's return, and the total still grows with the peers |
| Dials wait for a turn, as those to silent peers do | A refusal would look like silence, which callers take longer to act on |
| **While many peers refuse, most dials to them fail without a socket** | Chosen |

Measured once, with 16 of 20 racks of 12 nodes killed for 20 s:

| | nodes' dials in the run | placement's probes | writes that were waiting ended after the restart, median and slowest |
|---|--:|--:|---|
| before | 1,781,000 | 1,655,000 | 1.3 s, 2.2 s |
| **with the limit** | 141,000 | 1,935,000 | 0.9 s, 1.7 s |
