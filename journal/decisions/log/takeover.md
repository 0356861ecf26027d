# Taking over in three round trips

**A resume gets outlines from all slots, and then each header from the first slot that has it.** That took a takeover of
8 GiB from 31 ms to about 9.

A cold client parsed 10 to 12 copies of each header, in eight pages for an extent. Its first Promise was always refused, and a dead seed
cost a fixed 10 ms. The times are from `bench/resume/run.py`.

| | round trips until the first Get | headers parsed | |
|---|--:|--:|---|
| All headers from all slots (0.1.0) | 3 to 9, and 1 for the refusal | 10 to 12 for each record | 31 ms, measured |
| All headers from two slots that are chosen in advance | 3, or a timeout | 2 | Reasoned. In a storm both may be dead, and a slot lacks the records that were hedged past it |
| **Outlines from all slots, then each header from the first that has it** | 3 | 1 | 8.3 to 10.3 ms, measured on a busy machine |

## Reading before the table is complete

Each header still took 0.5 to 1.4 µs, which is seconds for millions of blocks, and any missing one might be a block's latest record.

| | |
|---|---|
| Read the oldest version at once, and deliver it when the listing has confirmed it | Reasoned. It changes no format, but no byte reaches the caller before the listing ends |
| Ask each slot which of its records touch the critical blocks | Reasoned. Nodes still walk every extent, and a slot's word that it has none would have to count as proof |
| Keep ranges of the changed and of the critical blocks in the mark | Reasoned. It copes with a few scattered overwrites, but the mark travels with every read and is stored for every extent |
| **Keep the lowest changed block in the mark** | One number, which Paxos agrees with the rest. For a log that is mostly appended, it is exact |

The mark also says whether its extent pins a block, so a resume lists only two extents before its first Get. The price is that `info`,
`list`, `find` and writes may have to wait. At first the early form of `resume` had a name of its own, which left asyncio the slowest.
Letting those calls raise until the listing has ended would have failed only on long sessions.

## The ballot, the seed and the cache

| | |
|---|---|
| Let each slot raise the ballot to one above its own | Reasoned. A late copy of such a Promise would depose a later owner, and the acceptor's rule would change |
| Have the gateway peek at the mark | Reasoned. It moves the round trip, and does not save it |
| **Start from the wall clock** | No rule changes. A clock that is behind the last resumer's by more than the time between them costs the one refusal that every resume used to pay |

Asking three gateways at once would triple etcd's reads in a storm. So the client pings three others, and the first answer gives it a round
trip to measure its seed's silence by. A process also keeps the logs of the handles that it has closed. That took 6,000 turns, each with a
resume, from five minutes to 24 s (`bench/small` of commit 16ac4a5).
