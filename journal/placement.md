# Placement: one set of racks for a session

**A session keeps to one set of racks.** Three dead racks then damage 5.6 of 60,000 sessions, against 48 with a set for
each extent (simulated).

Three racks failing together is one more than a bulk block survives. Some blocks will be lost, and
placement decides only whose. A session that loses one block is about as hurt as one that loses
all, so losses should fall together.

Simulated with the real `choose_racks`: 60,000 sessions of 2,250 blocks in 9 extents on 200 racks,
the mean of 60 events of three racks. A session is damaged if all three are among the ten bulk slots
of any of its sets. The last two rows are scaled up from samples of 6,666 and 27 sessions.
`placement_test --gtest_filter='*OneRackSet*' --gtest_output=xml`

| racks are drawn | sessions damaged by one event |
|---|---|
| once for the session | 5.6 |
| for each extent | 48 |
| for each block | about 10,000 |

The expected number of lost bytes is the same in all three. The price of one set is that a session
reads from 14 racks, not from 200. That costs no speed. Simulated storm.toml with extents of 16 MiB, so that
a session has 4 to 32 of them (4a2e8eb; `tools/lab run --sim --set duration=36s`, mean / worst of 8 seeds):

| | resume p99 | p50 | full state | sessions whole |
|---|---|---|---|---|
| one set | 1.28 / 1.46 | 1.70 | 1.13 / 1.27 | 94% |
| a set for each extent | 1.25 / 1.39 | 1.72 | 1.28 / 1.45 | 79% |

Several sets were expected to win by evening out the senders. But a stream reads one extent at a time, so at
any moment it has as few to choose from as before.

## Keeping the set together

Rolls and repairs run on different nodes, and do not talk. Both rank the racks alike:

1. Good before poor (late to answer, or flapping).
2. The least excess over a zone's limit, which is the bulk parity.
3. A rack that this slot has in another of the session's extents; then one that any slot has.
4. The zone with the fewest slots so far ([crawling](crawling.md) says why).
5. A hash of session and rack, divided by the rack's memory.

The weight counts nodes that are down, or two nodes with different hints would rank differently.
Dividing by the weight, where rendezvous hashing usually takes a logarithm, suits drawing 14 at once:
racks of twice the size got twice the slots, to within the test's 3%. If several racks go at once,
a repair and a roll that race may put the same replacements in different slots.

## Nodes: ask, rather than remember

Free memory was to be learned from earlier replies. Among 4,000 nodes a gateway has seldom heard
from a candidate lately, and a roll in a storm must find out who is alive anyway. So it pings two
nodes in each wanted rack and in three spare ones, and only then sends `Agree`. That costs one more
round trip. Sending `Agree` to all candidates would save it, but leave some twenty slots to be
collected after every roll. (Reasoned, not measured.)

A late rack gives way to a spare after 15 ms if the caller has named nodes to avoid, and after
100 ms otherwise, because a rack that is replaced by mistake stays replaced. The code narrows only
for racks that are full, down, avoided by the caller, or silent for 500 ms.

The two candidates' free shares are each blurred by up to a tenth. Free memory does not show what
open extents are about to take, so without the blur all the sessions that start together would pick
the same node. (Reasoned; the balance of memory in a large fleet has not been measured.)

## After a failure, the survivors stay

Every roll used to draw new nodes in the session's racks. That spreads a large session, but a failure rolls a fifth of all sessions at once, and each then
needed new connections: from its gateway to 36 candidates, from its owner to 15 holders, and from a new steward to 29. On [real machines](real-fleet.md)
those handshakes were a large part of what filled the cores. So a roll that a failure causes now asks the surviving holders first, and draws only for the slots
that failed. A survivor that is full or late gives way to a neighbour. A roll of a full extent still draws all its nodes.

Simulated, with one rack of 20 lost, 20 nodes in each and 6,000 sessions (scale/fleet.toml, seed 1):

| | clients' dials | nodes' dials | probes | hints |
|---|--:|--:|--:|--:|
| new nodes for every extent | 49,583 | 196,759 | 161,752 | 388,624 |
| **survivors stay** | 22,363 | 156,766 | 98,982 | 210,440 |

Among 400 nodes most pairs have a connection already, so a larger cluster saves more dials. The price is that a node can hold two successive extents of a session
more often, which rebalancing evens out like any other difference.

## A session that fills its racks

**A session that could fill its racks now moves to emptier ones before they are full, and `status` shows the data that
fits.** One set of racks had a price that we had missed. A session fills its 10 or 12 data slots at the same rate, so
those racks are full at the same moment. An extent needs nine racks with room, and what is free in fewer is of no use.
`status` added it up all the same, and called it "free for new data".

Measured on 20 local nodes, one to a rack, by appending blocks of 2 MiB until *full*, one run each, in MiB of blocks:

| node | sessions | before | left free | now | `status` of the empty cluster |
|---|---|--:|--:|--:|--:|
| 32 MiB | one, bulk | 356 | 123 | 468 | 476 |
| 32 MiB | one, critical | 238 | 241 | 384 | 396 |
| 32 MiB | eight, bulk | 448 | 33 | 458 | 476 |
| 450 MiB | one, critical | 3,548 | 3,070 | 5,470 | 5,500 |

One bulk session on 26 racks stored 608 of 620, and on 14 racks 302 of 333, where the code narrows as soon as one is
full. There are two rules, and neither acts while sessions are small beside the free memory of racks and nodes.

- **The owner rolls once the extent has taken more from a node than the node has left.** It learns that from the replies
  to its writes. Without this, one extent of 512 MiB is larger than a small cluster. The first row now takes 13 extents
  in place of 3. Only appends count: otherwise compaction would make the small extents that it then compacts. That
  alone did not end it: on a cluster four fifths full, moves filled nodes, and so rolled 44 times in 5 s (simulated). An
  extent now counts as sparse only beside what the open extent's nodes can take.
- **Placement swaps a data slot's rack for one with twice the free share,** if the session may hold more in one of its
  racks than that rack has left.

Two other options were rejected on paper. Letting full nodes take the spare slots uses the memory too, but with a narrow
code, no spares, and no rack to repair into. Always preferring emptier racks needs no condition, but in a cache that runs
nearly full, chance differences between nodes would change every session's racks at each roll, and the first table has
the price of that.
