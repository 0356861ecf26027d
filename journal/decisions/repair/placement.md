# Placement: one set of racks for a session

**A session keeps to one set of racks.** Three dead racks then damage 5.6 of 60,000 sessions, against 48 with a set for
each extent (simulated).

Three racks are one more than a bulk block survives, and placement decides only whose blocks are lost. A session that loses one is about as
hurt as one that loses all, so losses should fall together. Drawing racks for each block would damage about 10,000 sessions.

Several sets were expected to be faster, but a stream reads one extent at a time. This is the simulated storm with extents of 16 MiB
(4a2e8eb), as the mean and the worst of 8 seeds:

| | resume p99 | p50 | full state | sessions whole |
|---|---|---|---|---|
| one set | 1.28 / 1.46 | 1.70 | 1.13 / 1.27 | 94% |
| a set for each extent | 1.25 / 1.39 | 1.72 | 1.28 / 1.45 | 79% |

A gateway pings two nodes in each wanted rack before it sends `Agree`. Among 4,000 nodes it has seldom heard from a candidate lately, and
sending `Agree` to all would leave twenty slots to be collected after every roll (reasoned).

## After a failure, the survivors stay

A failure rolls a fifth of all sessions at once, and on [real machines](../../runs/real-fleet.md) the handshakes with their new nodes filled the
cores. So such a roll draws only for the slots that failed. Simulated, with one rack of 20 lost and 6,000 sessions:

| | clients' dials | nodes' dials | probes | hints |
|---|--:|--:|--:|--:|
| new nodes for every extent | 49,583 | 196,759 | 161,752 | 388,624 |
| **survivors stay** | 22,363 | 156,766 | 98,982 | 210,440 |

## A session that fills its racks

A session fills its data slots at the same rate, so their racks are full at the same moment, and what is free in fewer than nine racks is
of no use. Now an owner rolls once its extent has taken more from a node than the node has left, and placement swaps a rack for one with
twice the free share if the session may outgrow it. Measured on 20 nodes by appending until *full*, in MiB of blocks:

| node | sessions | before | left free | now | `status` of the empty cluster |
|---|---|--:|--:|--:|--:|
| 32 MiB | one, bulk | 356 | 123 | 468 | 476 |
| 32 MiB | one, critical | 238 | 241 | 384 | 396 |
| 32 MiB | eight, bulk | 448 | 33 | 458 | 476 |
| 450 MiB | one, critical | 3,548 | 3,070 | 5,470 | 5,500 |

Two other options were rejected on paper. Letting full nodes take the spare slots uses the memory too, but with a narrow
code, no spares, and no rack to repair into. Always preferring emptier racks needs no condition, but in a cache that runs
nearly full, chance differences between nodes would change every session's racks at each roll, and the figures at the top have
the price of that.
