# Small blocks share messages

**A flow merges the small requests that it begins together, up to 16 KiB.** That makes small reads about 1.5 times as fast, and does little for writes.

A block of any size took 8 requests to read and 10 to 12 to write, each with a reply. For a block of 100 bytes, that is
13 bytes of data in each message. The transport already put many frames into one system call, so what could be saved was
the work for each message, and its header on the wire.

| | |
|---|---|
| Under the transport, at the end of each turn of the loop | Reasoned. The simulator would not run it, and each call would still pay for its own accounting of the peer |
| Pack small blocks into one record | Reasoned. It would save the most, but it changes the log, freeing and repair |
| **Where a flow begins its pieces** | It needs no timer, since the flow knows when it has no more to send. A lone call leaves unchanged |

A node takes a batch apart at its front door and serves each part as a request of its own. So access rules, quotas and
repair see only Gets and Puts, and a part's reply is passed on whole, whatever fields it gains later.

`bench/small/run.py`, one client over loopback, two alternating runs each on a busy machine. Batches had up to 64 KiB.

| | replies for a block | blocks/s | client's CPU for a block |
|---|--:|--:|--:|
| read, 100 B | 8.0, then 0.2 | 37,000 to 38,000, then 52,000 | 27 µs, then 19 |
| read, 4 KiB | 8.0, then 0.2 | 28,000 to 30,000, then 44,000 | 35 µs, then 23 |
| read, 32 KiB | 8.0, then 0.7 | 19,000 to 20,000, then **17,000** | 53 µs, then **75** |
| write, 100 B | 10.5, then 0.8 | 18,000 to 19,000, then 18,000 | 50 µs, then 53 |
| write, 4 KiB | 10.5, then 0.6 | 15,000 to 18,000, then 20,000 | 59 µs, then 47 |
| write, 32 KiB | 10.8, then 1.8 | 12,000 to 15,000, then 15,000 | 100 µs, then 91 |

Reads of 32 KiB blocks became slower, and a profile showed no single cause. In three more runs each, reading 10,000 of
them took the client 0.58 to 0.67 s of CPU without batches, 0.86 to 1.35 s with batches of 64 KiB, and 0.59 to 0.70 s
with batches of 16 KiB. The limit is therefore 16 KiB, at which such a block takes 2 replies and costs what it did.

Writes gain little, although they take a tenth of the messages. The client's time goes into work for each block and each
fragment: allocating, choosing slots, combining checksums and setting up the coder. On the nodes, much of it is the
steward listing the growing session.

## Restoring into one buffer is a stream that places its blocks

A batch would have served too, but its timeout is for the whole call, and its blocks arrive in any order. A stream has a
timeout for each block, and reports a growing prefix, which is what a copy to a device wants (reasoned).

Measured from Python with 14 nodes on loopback, on eight cores of a busy machine, five times in turn. The figures are
medians in MB/s, with their ranges.

| blocks | `restore` | `read_batch` | a loop of `read_into` |
|---|---|---|---|
| 2 MiB | 6,739 (4,395 to 7,474) | 7,084 (6,736 to 7,404) | 2,469 (2,232 to 2,664) |
| 16 KiB | 397 (309 to 444) | 346 (316 to 424) | 42 (32 to 48) |

The first form took one block from the stream in each turn of the loop, and reached only 86 MB/s with the small blocks,
where a batch reached 293. It now takes all that are ready, so that their successors start together.
