# Small blocks travel as one large block

**Small blocks are grouped where a read or a write begins, and a group costs one request for each holder and one job.** The first design merged
only their messages, and is described further down. All figures here were measured with TLS on ten cores of a busy machine, once each unless a range is given.
[Runs](runs.md) have since replaced the copies, the parts of a batch, and repair block by block.

## Why a storm of pages took seconds

storm-pages.toml resumes 768 MiB in blocks of 72 KiB, for which the wire needs 0.26 s. The cost of each block explained a factor of four.

| step, each with those above | slowest resume, s | what then limited it |
|---|--:|---|
| `8134435` | 7.06 | The client's thread: 78% busy, at 0.5 ms for a block, with wake-ups at the top of its profile |
| Convoys | 2.10 | The caller's trip to the client's thread for each block |
| `next_if_ready`, which the lab now calls. This build also had the nodes' scheduler and watched sockets | 1.38 | Page faults in the lab, 35% of all cores |
| The lab touches all its buffers first | 0.86 | The ten cores, which were 88% to 93% busy in the first 0.7 s of a profiled run |

The first row is the whole workload, and the others have its faults at 2 s of 8. The last step mends the instrument and not the product: the lab rounds
buffers up to 128 KiB, and had touched only 72 for each. Once the other resumes were over, each large one moved up to 120 to 141 MiB in 50 ms, of the wire's 148.

The explanation is reasoned from those steps. An asynchronous caller got one block for each turn of the client's loop, and each block that it
took made room for one more. So after the first 64 MiB every block was asked for alone, with eight system calls that each woke a node. `restore`
took many blocks in a turn, which is why a healthy resume looked so much better. A stream now refills only when an eighth of its room is free.

Two guesses were wrong or unneeded. Repair began after 3.7 s, so it did not cause this. Searches for holders did not show in the profile.

## The choices

| | |
|---|---|
| A second, fast read path for streams, which falls back to the first | Reasoned. It saves each block's two allocations, but repeats the rules for versions and confirmations |
| **Grouping beneath the read** | Single reads, streams and batches all get it, and the verdicts of R11 stay with one block |
| Scattered buffers in the transport | Reasoned, not built. A record of TLS that straddles two buffers is copied anyway, and cancelling one block would cancel its neighbours' requests |
| **One copy at each end** | The transport is unchanged, and never touches a small block's memory |
| A status for each record of a Get | Reasoned. Each block would need its own set of holders and its own matrix |
| **All or nothing, and disbanding** | Trouble costs what every block used to cost |

`bench/roofline/run.py --only pages` restores 256 MiB on a healthy cluster. Bare TCP with the cipher took 27 to 33 ms.

| blocks | ms, median (range) | over 2 MiB | wanted |
|---|--:|--:|--:|
| 2 MiB | 48 (47 to 54) | | |
| 256 KiB | 75 (66 to 79) | **1.56** | 1.25 |
| 64 KiB | 72 (68 to 76) | 1.50 | 1.5 |
| 16 KiB | 119 (96 to 123) | 2.46 | 2.5 |

From Python and without TLS, where a large block is sent without any copy, the gap is wider. These are medians of three:

| blocks | written, ms | over 2 MiB (wanted) | resumed, ms | over 2 MiB (wanted) |
|---|--:|--:|--:|--:|
| 2 MiB | 86 | | 33 | |
| 256 KiB | 116 | 1.4 (2.5) | 74 | **2.2** (1.25) |
| 64 KiB | 137 | 1.6 (3) | 67 | **2.0** (1.5) |
| 16 KiB | 266 | 3.1 (5) | 108 | **3.2** (2.5) |

Blocks of 256 and 64 KiB cost the same, so what is left there is probably the two copies. Scattered buffers, or a lower `kLargestSmallFragmentBytes`, are
the next things to try: that threshold was reasoned and not swept.

Writes are grouped by the writer, since records that fail do so together. Its pipeline grew from 64 records to 1,024, or pages of 16 KiB would keep only 1 MiB
in flight. Repair still moves one block at a time, and took more than five cores for 14 s in the first run above.

## The first design: merging messages

A flow merged the small requests that it began together, up to 16 KiB. That made small reads about 1.5 times as fast, and did little for writes.
Commit 2587a579 ("Write small blocks as one cargo, and delete the batcher") removed it.

A block of any size took 8 requests to read and 10 to 12 to write. These were the places where they could be merged:

| | |
|---|---|
| Under the transport, at the end of each turn of the loop | Reasoned. The simulator would not run it, and each call would still pay for its own accounting of the peer |
| Pack small blocks into one record | Reasoned. It would save the most, but it changes the log, freeing and repair |
| **Where a flow begins its pieces** | It needs no timer, since the flow knows when it has no more to send. A lone call leaves unchanged |

Measured with `bench/small` of commit 16ac4a5, over loopback on a busy machine, without and then with batches of up to 64 KiB:

| | replies for a block | blocks/s | client's CPU for a block |
|---|--:|--:|--:|
| read, 100 B | 8.0, then 0.2 | 37,000 to 38,000, then 52,000 | 27 µs, then 19 |
| read, 4 KiB | 8.0, then 0.2 | 28,000 to 30,000, then 44,000 | 35 µs, then 23 |
| read, 32 KiB | 8.0, then 0.7 | 19,000 to 20,000, then **17,000** | 53 µs, then **75** |
| write, 100 B | 10.5, then 0.8 | 18,000 to 19,000, then 18,000 | 50 µs, then 53 |
| write, 4 KiB | 10.5, then 0.6 | 15,000 to 18,000, then 20,000 | 59 µs, then 47 |
| write, 32 KiB | 10.8, then 1.8 | 12,000 to 15,000, then 15,000 | 100 µs, then 91 |

Reading 10,000 blocks of 32 KiB took 0.58 to 0.67 s of CPU without batches, 0.86 to 1.35 s with batches of 64 KiB, and 0.59 to 0.70 s
with 16 KiB, hence that limit. Writes gain little, because their time goes into work for each block and each fragment.

## Restoring into one buffer is a stream that places its blocks

A batch has one timeout for the whole call, and its blocks arrive in any order. A stream reports a growing prefix, which is what a
copy to a device wants. These are medians and ranges of five runs from Python, in MB/s, on a busy machine:

| blocks | `restore` | `read_batch` | a loop of `read_into` |
|---|---|---|---|
| 2 MiB | 6,739 (4,395 to 7,474) | 7,084 (6,736 to 7,404) | 2,469 (2,232 to 2,664) |
| 16 KiB | 397 (309 to 444) | 346 (316 to 424) | 42 (32 to 48) |

Taking one block in each turn of the loop, and not all that are ready, reached only 86 MB/s with the small blocks, against a batch's 293.
