# Taking over in three round trips

**A resume gets outlines from all slots, and then each header from the first slot that has it.** That took a takeover of
8 GiB from 31 ms to about 9.

## The problem

A cold client needed 20 to 64 ms over loopback to take over a session of 8 GiB, 31 ms in the median, before it asked for
a byte (`bench/resume/run.py`). The critical blocks of a storm at 25 Gbit/s need only 200 ms. By reading, there were four
causes:

- Every slot sent every header, so the client parsed 10 to 12 copies of each. Pages of 512 headers followed one another,
  which made eight round trips for a full extent.
- The first Promise had the lowest ballot, so every resume of an extent but the first was refused once.
- A dead seed cost a fixed 10 ms, even one that refused the connection.
- A session that is resumed for every turn paid for all its headers each time: 6,000 turns took five minutes.

## The headers

| | round trips until the first Get | headers parsed | |
|---|--:|--:|---|
| All headers from all slots (0.1.0) | 3 to 9, and 1 for the refusal | 10 to 12 for each record | 31 ms, measured |
| All headers from two slots that are chosen in advance | 3, or a timeout | 2 | Reasoned. In a storm both may be dead, and a slot lacks the records that were hedged past it |
| **Outlines from all slots, then each header from the first that has it** | 3 | 1 | 8.3 to 10.3 ms, measured on a busy machine |

A later run, beside 45 runnable processes on 32 cores, gave 8.2 to 10.1 ms healthy and 13.6 to 24 ms with two racks dead.
The client's own CPU is 5 to 6 ms of that, for 46 new connections, the first touch of its heap, and 4,096 headers.

The outlines travel beside the Promise and the headers beside the Accept, so the second step is free. Nobody waits for a
dead node, since only a slot that has answered is asked. A slot with at most eight records sends them at once, which
keeps a read-only handle's refresh at one round trip. `Resume.*` in `tests/scenarios` counts the round trips for 1 to
30,000 blocks, and with four slots silent.

## Reading before the table is complete

With outlines, the number of round trips no longer depended on the session's size, but the time did: by 0.5 to 1.4 µs for
each header (`bench/small/run.py`), which is 3 ms for 8 GiB in blocks of 2 MiB and seconds for millions of blocks. A block
cannot be read before its latest record is known, and any header that is still missing might be that record.

| | |
|---|---|
| Read the oldest version at once, and deliver it when the listing has confirmed it | Reasoned. It changes no format, but no byte reaches the caller before the listing ends |
| Ask each slot which of its records touch the critical blocks | Reasoned. Nodes still walk every extent, and a slot's word that it has none would have to count as proof |
| Keep ranges of the changed and of the critical blocks in the mark | Reasoned. It copes with a few scattered overwrites, but the mark travels with every read and is stored for every extent |
| **Keep the lowest changed block in the mark** | One number, which Paxos agrees with the rest. For a log that is mostly appended, it is exact |

The mark also says whether the extent pins a block. So the manifest shows one sealed extent that has a critical block,
whether those are the first, the last or pinned, and a resume lists only that and the open one. `ListingSteps.*` in
`tests/scenarios` counts three round trips and at most 7,000 bytes of listings before the first Get, for 150 and for
1,200 blocks. The manifest is still read whole, at about 550 bytes for an extent.

The price is in the API. `info`, `list` and `find` may have to wait, so `list` can now fail, and nothing can wait in a
callback. At first `resume_async` and asyncio's resume therefore still listed everything, and the early form had a name of
its own. That made one word mean two things and left asyncio the slowest, so now every resume ends early, and asyncio
awaits those three calls. Letting them raise until the listing has ended would have failed only on long sessions.
Writes wait for the whole listing, because names must be unique. That also keeps compaction going for handles that live
for one turn.

## The ballot

| | |
|---|---|
| Let each slot raise the ballot to one above its own | Reasoned. A late copy of such a Promise would depose a later owner, and the acceptor's rule would change |
| Have the gateway peek at the mark | Reasoned. It moves the round trip, and does not save it |
| **Start from the wall clock** | No rule changes. A clock that is behind the last resumer's by more than the time between them costs the one refusal that every resume used to pay |

## The seed

Asking three gateways at once would triple etcd's reads in a storm. The client therefore pings three others, and the
first answer gives it a round trip to measure the silence by. A silent seed costs three more round trips. A gateway's own wait for a dead member of etcd already
went by measured reads, and is unchanged.

In the simulated `storm-fast.toml` (seed 1), resumes return after 3.7 to 4.4 ms and one after 7.6 ms, at a round trip
of 0.5 ms and with TCP's handshakes.

## A resume for every turn

A process keeps the logs of the handles that it has closed, up to 65,536 records. It uses one again only if the manifest
has the same extents, which rules out a `recover` in between, so each roll costs one full listing. The 6,000 turns now take
24 s (`bench/small/run.py --turns 6000`, on a busy machine).
