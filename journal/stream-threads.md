# A fast stream gets two more threads

The extra event loops have been replaced by [worker threads](worker-threads.md). The ready blocks remain.

**Problem.** One client should read a session at 25 Gbit/s on at most 4 cores. With everything on the
client's thread, `tools/lab compare` measured 20.6 Gbit/s with that thread saturated: the kernel's copy out of
the sockets, then the checksum. The transport alone, with nothing left for checksums, reached 20 to 26.

**Tried.**

| | result |
|---|---|
| Checksum each piece as it arrives, and combine the CRCs, instead of one pass over a block that has left the cache | The checksum fell from as much time as the copy to under half of it (`perf`). Kept; not enough |
| io_uring, splice | No gain: see [zero-copy.md](zero-copy.md) |
| Shard *sessions* over threads | Not built. It does nothing for one session, which is the case that matters |
| Hand whole gathers to two more loops with their own connections | 10–14 → 31–33 Gbit/s on about 2.6 cores (2 GiB over loopback, three reads each, on a busy Xeon). Kept |

**Why this shape.** The core stays single-threaded and knows only `Fetcher`. Such a thread's result
counts only if it is a verified block; on any trouble the gather starts again on the client's thread. So no
verdict depends on what they know, and the simulator, which has none, still covers them all.
They start only once a stream has shown 1 GB/s, because on a slower link three sets of windows would
compete with each other. The price is three connections to a holder instead of one, and that cancelling a
stream waits for one turn of their loops.

## Then the caller's thread was the limit

On 8 GiB, with every byte compared as it arrives, `tools/lab compare` still gave 21 Gbit/s, and `perf` showed no thread
more than 60% busy. The caller spent about 0.5 ms comparing a block, and so the other 0.3 ms in `next`, waiting for its turn on the
client's thread although the block had long arrived. With `--tests stream --stream-size 4GiB` on the busy Xeon, one run each:

| | Gbit/s | cores |
|---|--:|--:|
| as it was | 18.4 | 1.9 |
| the client's own thread takes no blocks, so that it answers sooner; with two or three others | 21.8, 20.4 | 2.6, 2.9 |
| **a blocking `next` brings along the blocks that are ready** (`app/client/ready_blocks.h`) | 32.2 | 2.9 |
| and the client's own thread takes no blocks | 25.9 | 2.7 |
| or huge pages for the buffers; and for the arenas | 31.7; 31.1 | 2.7 |
| a later series, with the ready blocks: no extra thread | 13.6 | 1.3 |
| one | 25.5 | 2.4 |
| **two** | 30.0 | 3.0 |
| three (27.7 on 3.0 cores in another run) | 21.3 | 2.0 |

The blocks stay the stream's own until it hears that they were taken, and are good for 50 ms. So a deposed owner's stream still
ends within about a second. Asking for the next block ahead of time would have been less code, but starts its timeout early.
`next_async`, and so Python, gain nothing: a caller of that can ask before it looks at a block.

On an idle EPYC, 8 GiB went from 16.9 to 17.5 Gbit/s at `780058f` to 21.6 to 22.1 on 3.2 cores (three alternating runs).
**There the target is still missed**, and what limits it there was not profiled.

## A reader's own delay is not the network's

Dividing the windows' delays by the link's speed took the stream back to 15 to 21 Gbit/s. A bulk window then tolerates 0.7 ms,
and a piece waits longer than that for the reader's own busy thread. Capping the division at 3 and hedging late again gave
28 to 36, but would undo [what fast fleets need](fleet.md). Instead the throttle measures how long a turn of its loop takes, and adds
that to what it tolerates and to the wait before a hedge, up to the unscaled figures: 26 to 32 Gbit/s, where the build before the
division gave 19 to 31 (`shardkeep-stream --size 3GiB`, alternating). Below 1 Gbit/s nothing changes.

It is not free. In fleet.toml cut down to 90 nodes and 340 sessions (simulated, two seeds), resumes were the same, but others' worst
five seconds went from 3.3 and 3.7 times their usual latency to 3.5 and 4.4. Those builds differed by a few other commits too.
