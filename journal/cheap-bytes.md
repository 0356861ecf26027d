# Making bytes cheap

**Reads are confirmed by a bare majority, releases go in batches, a write codes and checksums in one pass, and a busy reader keeps its
backlog in its own sockets.** Huge pages under the arena lost three times, and [won on a newer processor and kernel](#huge-pages-after-all).
The bytes themselves cost most, and a read costs 1.0 to 1.3 times as much as at the leanest Redis.

**The problem.** `perf` put 55 to 60% of the time in the kernel. A read was 8 Gets and 14 marks, and an overwrite 10 Puts, 14 marks and 14
releases, each of which woke a thread.

## Fewer messages

Unless they say otherwise, figures here and in [zero-copy](zero-copy.md) are from an idle machine with 32 EPYC cores, in three alternating rounds of

    tools/lab compare --systems shardkeep --tests write read --set write:duration=3s --set read:duration=3s

| CPU s/GiB | write | read |
|---|---|---|
| before | 3.62 to 3.69 | 2.30 to 2.35 |
| reads confirm with 8 slots; releases go in batches | 3.44 to 3.58 | 2.13 to 2.21 |
| and huge pages under the arena | 3.41 to 3.58 | 2.17 to 2.20 |

- **Kept: a bare majority confirms a read.** They are the lowest slots in good standing, which serve the
  read anyway. The others are asked after 4 ms, or as soon as one fails. A new mark still goes to all.
  A slot no longer stores a vote that has not changed; that is in both rows, so its gain is unknown.
- **Kept: releases wait up to 25 ms**, or for 8 records, if one has only just been sent. A paced session
  sees no change. Flat out, memory rose from 1.30 to 1.34 bytes per byte, against a bound of 1.45.
- **Dropped: huge pages** by `MADV_COLLAPSE` (commit ae660e2). I expected fewer TLB misses to show. They
  did not, and with sendfile the gain was 2% (1.48 to 1.53 against 1.53 to 1.55), for 30 lines of mapping tricks.

I had guessed that messages were a quarter of the cost. A third fewer saved 5 to 7%: the bytes themselves
are what is dear.

## A second round, on a Xeon

That machine was busy, so variants ran side by side in three rounds. Of two lists of figures, compare the first with the first.

| share of the CPU | write | read |
|---|--:|--:|
| sending (of which copying and zeroing pages) | 30% (10%) | 24% (none) |
| receiving (of which copying) | 18% (13%) | 31% (24%) |
| checksums and coding | 14% | 3% |
| `epoll_wait`, most of it the switch of threads | 6% | 6% |
| the benchmark's own filling or comparing | 4% | 11% |
| the rest: mostly our code, protobuf and `malloc`, with no hot spot | 28% | 25% |

| tried | CPU s/GiB without | with | |
|---|---|---|---|
| encode and checksum in one pass | 3.58, 3.82, 3.57 | 3.16, 3.50, 3.46 | kept |
| new marks to a bare majority, and to all every 50 ms | 3.16, 3.50, 3.46 | 3.15, 3.52, 3.33 | dropped: 13 to 17% fewer writes a second |
| releases wait 100 ms, not 25 (one round) | 3.18 | 3.17 | dropped: more memory, for nothing |
| no window for writes (one round) | 3.18 | 3.11 | the window stays |
| huge pages under the arena, again (reads) | 1.33, 1.57, 1.41 | 1.29, 1.48, 1.34 | dropped again: 3 to 6% |

The single pass showed no gain on an idle EPYC: 3.45 to 3.68 s/GiB before and 3.47 to 3.75 after. Marks to a majority cut a write from 30
messages to 26, and I expected 10%. But small messages share wake-ups, and waiting for a given 8 is slower than waiting for any 8 of 14.

**Haste cost a quarter.** Hedging after 3 ms, tuned in the simulator, raised real reads from 1.15 to 1.43 s/GiB. Real nodes wait for a core,
lost to the hedge and went on probation, so readers decoded from parity. Ignoring hedges that win within 15 ms gave 1.14.

## A reader that is limited by its cores

One cold client on four cores should read at 0.8 of bare TCP's rate over loopback, and reached 0.56. Profiles and counters showed why:

- **A healthy stream decoded a sixth to a quarter of its pieces.** A holder was passed over if it had a piece for longer than the mean
  round trip. But most of that time the piece lay in the reader's own socket.
- **The reader saw a queue of 1 ms on loopback.** TCP had tuned the receive buffers to less than the window, so the rest waited at the
  senders. On loopback the reader's acknowledgements then ran the senders' TCP on the reader's cores.
- **The client's own thread was full while its workers were idle for a fifth of the time.** It made 0.7 system calls for each piece to send
  requests, and each woke a node. On a virtual machine that wake-up alone was 27% of the thread's time.
- **A single block took 16 pieces and not 8.** A window grew only while it was full, so it stopped at one block, and a piece is a sixteenth of it.

On an idle machine with 32 Zen 3 cores, reading 4 GiB. Each figure is the median of three runs in Gbit/s, with the range. Bare TCP reached 82 to 94.

| | healthy | two racks dead | |
|---|--:|--:|---|
| Before | 52 (43 to 53) | | on 3.8 cores |
| A holder lags only beyond the reader's own wait | 48 (39 to 56) | 39 (38 to 47) | Kept: 3.2 cores, and 2% decoded |
| and receive buffers of 3 MiB | 54 (49 to 60) | | The window grows until they overflow again |
| and buffers of 8 MiB | 65 (64 to 73) | 52 (52 to 53) | The window grows to 55 MiB |
| or buffers of 3 MiB, with at most 8 MiB unread | 64 (62 to 66) | 48 (47 to 52) | The window is 13 MiB. Both were kept |
| A second call: buffers of 8 MiB, and that bound | 61 (55 to 62) | | |
| and requests in bursts of 4 MiB, with 16 MiB unread | 67 (53 to 75) | | Kept as a delay, which cannot stall |
| or workers that spin for 50 µs | 63 (61 to 69) | | Dropped: 3.6 cores in place of 3.2 |
| or a fourth worker, and no jobs for the client's thread | 51 (48 to 59) | | Dropped |

The gain from the bursts is within the spread, but they cut the system calls for requests from 0.7 to 0.25 for each piece. Never passing over
a holder was as good on loopback, but took the simulated `storm-kv` from 1.07, 1.14 and 1.10 times the wire time to 1.08, 1.14 and 1.18.
Counting the reader's own wait as a queue would starve a process that always waits for a core (reasoned). The buffers are enlarged through
`SO_RCVLOWAT`, because most systems limit `SO_RCVBUF` to 208 KiB, and it turns the kernel's tuning off.

In CPU s/GiB, on the same machine:

| | read | write | |
|---|--:|--:|---|
| Before | 1.68, 1.82 | 4.35 | |
| A window may grow when half of it is used | 1.66, 1.70 | 4.00 | Kept |
| and huge pages under the arena | 1.76, 1.76 | 4.17 | Dropped for [the third time](cheap-bytes.md), although a profile on Zen 5 had promised 9% |
| and one wake-up for a payload, by `SO_RCVLOWAT` | 1.71, 1.70 | 4.00 | Dropped |
| No worker threads (a second call) | 1.59 | 3.72 | Not kept: one fast stream needs them |

A profile of reads then had no large item left. The kernel's one copy, our checksum and the benchmark's comparison are 23% of the time, waking
threads 19%, `sendfile` and TCP 25%, and our own code about 18%. The largest known saving, 11% of a write, is [refused for safety](zero-copy.md).

## The result

The two commits took turns under `bench/resume/run.py` and `tools/lab compare`. They also differ by later changes to the window and to writes.

| | 1b830e7 | 182940c | target | |
|---|--:|--:|--:|---|
| Healthy, as a share of bare TCP's 93 to 117 Gbit/s | 0.52, 0.55, 0.51 | 0.73, 0.69, 0.75 | 0.8 | **missed** |
| Two racks dead | 0.55, 0.45, 0.51 | 0.51, 0.87, 0.64 | 0.8 | **missed** |
| Takeover, ms | 9.2, 8.4, 8.4 | 7.4, 8.2, 7.5 | 10 | met |
| Writing, Gbit/s | 34, 36, 31 | 37, 32, 35 | 30 | met |
| CPU for a byte read, over lean Redis's | | 1.47, 1.36, 1.31 | 0.8 | **missed** |
| CPU for a byte written, likewise | | 0.58, 0.59, 0.68 | 0.5 | **missed** |

The 0.87 is probably a run whose dead racks held no data fragment. shardkeep moves two to four times as many bytes a second as Redis, so its
CPU time is measured on a fuller machine.

## Huge pages after all

One busy run had suggested that shared connections, a node's workers or more hedges had made reads 10% dearer than at c66b8df. The counts did
not bear that out: both take 16.7 messages for a block and hedge as often. But on this EPYC with AVX-512 and Linux 7.3, looking up the
arena's small pages was a large part of `sendfile`, which was 22% of a read. These are runs in turn on eight cores of a busy machine, of

    tools/lab run workloads/read-cost.toml --quick --seed 1 --set duration=3s --set group.readers.size=32MiB --set cluster.node_memory=160MiB

| CPU s/GiB | without | with | |
|---|---|---|---|
| c66b8df | 1.00, 0.93, 0.99 | | |
| Huge pages under a new arena | 1.02, 1.02, 1.11 | 0.94, 0.91, 0.80 | Kept |
| and a peer is avoided only after two lost pieces in a row (3e26504) | 0.85, 0.80, 0.78 | 0.78, 0.71, 0.81 | Dropped |
| or after one, if that took over 20 ms (62e5026) | 0.83, 0.90, 0.81, 0.86, 0.89 | 0.88, 0.82, 0.74, 0.87, 0.76 | Dropped |

With those settings `tools/lab compare` then gave 0.91, 0.81 and 0.78 for seeds 1 to 3, and 0.71, 0.81 and 0.81 for the leanest Redis. So the aim of
costing no more than it is close, but **not met**.

- **Huge pages also shorten a start.** A bare program took 0.17 CPU seconds in place of 1.9 to 2.5 to allocate and map 2 GiB, and 2 ms in place
  of 240 to map it again. Collapsing a file that is already allocated is less code, but took 3.3 to 3.6 s, so an old arena keeps its small pages.
  A machine whose memory is fragmented was not measured.
- **Decoding is 7% of a read on saturated cores,** because a holder that once waited for a core is avoided. The first of the two rules found a ninth
  as many peers slow, but the gain was within the spread. With either, one seed of the simulated `one-crawling` took its reads' p99 from 1.17 times
  the usual to 1.29 or 1.41.
- **Nothing else stands out.** A read's Get and Accept already share a send and a wake-up. Copying, the checksum and the benchmark's comparison are 19%,
  and most of the rest is paid eight times for a block, where Redis pays it once.

An occasional read of 512 KiB with TLS took 0.67 and 0.74 of c66b8df's CPU time, with the clusters side by side on the busy machine. Three savings that a
trace of its system calls suggested made no difference: reading the token keys without an `ifstream`, no meter of the longest turn, and fewer readings of
the CPU clock for the workers. With all three it took 2.0 and 2.2 ms, and without them 2.1 and 2.2.
