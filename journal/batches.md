# Small blocks share messages

**A flow merges the small requests that it begins together, up to 16 KiB.** That makes small reads about 1.5 times as fast, and does little for writes.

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
