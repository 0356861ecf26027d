# Connections that the host's node lends

**Lending is faster than [lean handshakes](lean-handshakes.md): a crowd's p99 was about 350 ms against 490. It is still not the default,** because it helps only clients beside a node, and needs every node to keep connections to all others.
Its code is a trial, in the commit "Try lending open connections from the host's node". The two add up, since a borrower falls back on the lean handshake.

**The problem.** With lean handshakes, TLS still costs a resume 6 ms at its client and 6 at the nodes, and TCP's own handshakes come on top.

## The trial

A thread of each node keeps N connections to every member. It shakes hands as a client, so that a borrower does not pass for a node, and sends no token. A new client asks over a Unix socket for all the connections of one turn of its loop, and gets
their descriptors and secrets. It then says hello with its own token. No connection is lent twice, and nodes keep such strangers instead of dismissing them after 10 s.

All figures are measured on 32 quiet virtual cores without AVX-512, with one build in turn, which also has the [fewer requests](fewer-messages.md) of a resume. No run had a violation or a failed call.
N is 12, as each host has about ten resumes. The hypervisor took under 1% of the cores, but 11% in the run with a star.

| storm-crowd, shortened; seeds 2324, 2497 and 2667 | Lean | Lent, and refilled after a pause | Lent, and refilled at once | No TLS |
|---|---|---|---|---|
| Resumes' p99, ms | 513, 442, 487 | 358, 484\*, 345 | 356, 395, 351 | 311, 249, 318 |
| Others' reads, p99 of the worst 5 s, ms | 183, 102, 109 | 117, 187\*, 117 | 126, 127, 115 | 90, 58, 81 |
| A client's processor time, ms | 20.1, 19.1, 19.6 | 15.1, 17.1\*, 14.6 | 14.8, 15.2, 14.4 | 13.3, 13.0, 13.4 |
| The nodes' for each resume, with their other work | 14.8, 14.3, 15.3 | 11.0, 13.2\*, 10.4 | 11.3, 11.9, 10.6 | 9.0, 8.0, 9.1 |
| **A lone new process, among 24 nodes; medians of 9** | | | | |
| 1 MiB and an append, ms | 13.7, 14.2, 14.5 | 9.9, 9.6, 9.4 | | 7.4, 8.2, 8.2 |
| 8 MiB, ms | 17.8, 19.4, 27.8 | 13.7, 13.7, 21.6 | | 12.8, 12.9, 20.1 |

The refill waits 200 ms for each dead peer, so little of it can have fallen into the storm even in the third column. How many connections a crowd's client had to dial itself was not counted. A lone one borrowed all 16.

**Neither way reaches the crowd's bound of 250 ms, and no TLS at all did so once in three.** So handshakes are no longer the largest part of the gap. A client without TLS computes for 13 ms in a crowd, where a bare program needs 3.

## Why it is not the default

These are reasoned.

| | |
|---|---|
| It needs tuning | The pool must be as deep as the resumes that meet on a host and a holder. That is 12 among 30 nodes, and 1 among 4,000. Nobody knows it before the storm |
| It is a full mesh | At 4,000 nodes, each keeps 4,000 connections out and 4,000 in, for about 44 MB at the serving end and 400 keepalives a second. Today a node keeps [512](connections.md), for that very reason. Each restart of a node draws 4,000 handshakes |
| It needs a node on the client's host | And a socket that the client can trust. The trial believes whoever has the name, which would give that program the token. A pod would need a mount, and its traffic would pass by its own network's rules |
| It weakens a limit | Nodes would have to tell a lender's waiting connections from those of strangers, who could otherwise fill the table for good |
| The work is only moved | Each loan costs a handshake later. In a second storm, or a steady stream of new processes, the pool is empty |

**When to build it.** First [take AWS-LC](lean-handshakes.md#a-library-in-its-place), and cut what a resume costs without TLS. If the 9 ms that lending saves are then what stands between a fleet and its bound, make it an option for hosts that run a node. The trial is about 300 lines, and a product perhaps 1,500.
