# A fast stream gets two more threads

**Problem.** One client should read a session at 25 Gbit/s on at most 4 cores. With everything on the
client's thread, `tools/peers` measured 20.6 Gbit/s with that thread saturated: the kernel's copy out of
the sockets, then the checksum. The transport alone, with nothing left for checksums, reached 20 to 26.

**Tried.**

| | result |
|---|---|
| Checksum each piece as it arrives, and combine the CRCs, instead of one pass over a block that has left the cache | The checksum fell from as much time as the copy to under half of it (`perf`). Kept; not enough |
| io_uring, splice | No gain: see [zero-copy.md](zero-copy.md) |
| Shard *sessions* over threads | Not built. It does nothing for one session, which is the case that matters |
| Hand whole gathers to two more loops with their own connections | 10–14 → 31–33 Gbit/s on about 2.6 cores (2 GiB over loopback, three reads each, on a busy Xeon). Kept |

It has not reached the target, though: on 8 GiB, with every byte compared as it arrives, `tools/peers` still gave
21.0 Gbit/s, on 2.2 cores (one run, on the Xeon; the 20.6 was on an EPYC). That has not been profiled.

**Why this shape.** The core stays single-threaded and knows only `Fetcher`. Such a thread's result
counts only if it is a verified block; on any trouble the gather starts again on the client's thread. So no
verdict depends on what they know, and the simulator, which has none, still covers them all.
They start only once a stream has shown 1 GB/s, because on a slower link three sets of windows would
compete with each other. The price is three connections to a holder instead of one, and that cancelling a
stream waits for one turn of their loops.
