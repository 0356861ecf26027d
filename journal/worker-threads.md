# Threads share the work on bytes, and nothing else

**Problem.** One core copies about 25 Gbit/s out of sockets, and a client should fill a faster link in both
directions. [The first answer](stream-threads.md) gave fast streams two more event loops. It did nothing for writes, had
a fixed number of threads, and gave each its own connections, windows and opinion of the peers.

**Options.**

| | |
|---|---|
| More event loops that each gather whole blocks | The design until now; commit e7ca423 has it. Measured below |
| Connections that belong to IO threads | Not built. Every request and reply would cross threads, unless connections moved between threads as the load changes, and a cancellation would have to reach into another loop |
| **One loop, with each transfer, encoding and decoding as a job** | Kept. One mechanism covers sockets, TLS and coding, and at low load a job is a plain function call |

**How it decides.** The pool adds a thread whenever its threads are three quarters busy, by their processor time. A rule
on the length of the queue would start threads for a single read, whose eight pieces arrive together. A rule on elapsed
time would add threads on a host whose cores are all taken. Both were rejected by reasoning. A connection has one
transfer at a time, because a TLS session is not safe for two threads and the kernel locks a socket anyway.

**Measured** on an idle virtual machine with 32 AMD EPYC cores that have AVX2 and VPCLMULQDQ, but no GFNI. The client is
`shardkeep-resumebench` on four cores, with a session of 2 GiB. Coding and checksums were still ISA-L's there, because
[the loop for that processor](coding-kernels.md) came of these figures. Each figure is one run, in Gbit/s.

| | reading, two racks dead | cores | reading, healthy | writing |
|---|---|---|---|---|
| bare TCP | 98, 78 | 3.1 to 3.4 | 76, 83 | |
| more event loops | 42, 47 | 2.3 to 2.4 | | 17, in an earlier run of 8 GiB |
| **jobs** | 45, 52 | 3.4 to 3.6 | 45, 52 | 26, 25 |
| and a window of at least 8 MiB, with no preference for holders that are on time | 49, 49 | 3.4 to 3.5 | 54, 52 | 29 |
| and that with receive buffers of 2 MiB from the start | 46, 48 | 3.3 to 3.4 | 56, 57 | |
| or that with workers that spin for 50 µs before they sleep | 54, 51 | 3.5 to 3.6 | | |

The nodes of the last two columns had the receive options of the next paragraph, except for the first write.

Jobs win on writes and on simplicity. **On degraded reads they gain about a tenth, and use a third more processor time
for a byte.** The likely causes, which were not profiled on that machine, are the wake-ups and that a row is decoded on
another core than those that received it. The aims of 0.8 of bare TCP and of 30 Gbit/s were missed in these runs.

**Dropped.** `SO_RCVLOWAT`, so that a socket wakes its reader once for a piece, together with larger receive buffers, was
expected to save a tenth of the processor time. It took write-cost from 4.36 to 4.26 CPU s/GiB and read-cost from 1.86 to
1.84 (one run each, of 3 s with sessions of 64 MiB), which is within the noise. Spinning was within the noise too.

**On a busy Xeon**, which decides nothing, `bench/resume/run.py --gib 4` gave 0.64 of bare TCP's 87 Gbit/s when healthy
and 0.65 when degraded, and wrote at 25 Gbit/s. Writes of 2 GiB ranged from 23 to 49. A short `tools/lab compare`, of 3 s
with sessions of 64 MiB, gave 0.45 of Redis's processor time for a byte written and 0.99 for a byte read.

**What is left**, from `perf` on a busy Xeon. A healthy fast stream still decodes, for a tenth of the client's time,
because it prefers parity to a holder that lags. With TLS, a client on four cores read at 16 to 20 Gbit/s when the
machine was calm, and at 6 when it was not. OpenSSL's own copy of each record costs more than the kernel's. Handshakes
still run on the client's thread.
