# Small changes for storms, none of which was kept

**No small change gained more than the runs of unchanged code differ by.** Those differ by 0.36 of the wire time in storm-fast, and by 0.44 in storm-shallow.
So [the single runs](storm-runs.md) in which storm-shallow and storm-far were slower than 0.2.0 show no regression, and do not rule one out.
[What limits each missed target](storm-limits.md) is a separate entry.

"Measured" is `a09de552` with switches and TLS, on 32 virtual cores of an EPYC. The faults were moved to between 1 and 2.5 s, most bulk blocks were left out, and the runs
used `--quick`. None that ended had a violation or a failed call. Three runs of storm-far were cut off by a wrong time limit, and gave no figure. "Simulated" is the mean of seeds 11 to 14.

The branch speed-trials has the switches, the trace and the scripts. Its last commit is "Time appends behind shallow and deep queues".

## The noise

Real nodes place extents at random whatever the seed, so two runs of one seed do not lose the same fragments. These are all the runs of unchanged code.

| Measured | Resume p99 over the wire's time |
|---|---|
| storm-fast | 1.52, 1.62, 1.64, 1.66, 1.79, 1.88 |
| its median resume, ms | 91, 99, 106, 115, 126, 131 |
| storm-shallow | 1.17, 1.19, 1.19, 1.21, 1.27, 1.28, 1.61 |
| storm-kv | 1.15, 1.17, 1.19, 1.20 |
| storm-busy | 1.24, 1.27, 1.28, 1.46 |
| storm-mixed | 2.29 |

In the run of 1.61 the host was quiet, and the large resumes had their usual mean of 1.14. That one slow resume was not traced.

## What the traces showed

Each row is the slowest resume of one measured run. A link of 25 Gbit/s carries 3.0 GB/s.

| | It took, ms | Its takeover | The slow start | After that |
|---|--:|--:|---|---|
| storm-fast | 348 | 27 | Below 1.3 GB/s until 135 ms, while all resumes together moved about 6 | 2.2 to 3.0 GB/s |
| storm-fast | 325 | 25 | Below 0.6 GB/s until 80 ms | 1.9 to 3.0 GB/s. Three holders took over 8 ms for a piece, and the others 2 to 5 |
| storm-mixed | 592 | 50 | At most 1.1 GB/s until 160 ms | 5.8 to 8.3 GB/s, with 0.3 ms in the link's queue |
| storm-shallow | 1,189 | 28 | A window of 1.3 MB for a queue of 0.19. Pieces waited up to 73 ms, and it moved at most 79 MB/s until 240 ms | Mostly 95 to 117 MB/s, with a window of 0.3 to 0.4 MB |
| storm-kv | 1,450 | 24 | At most 147 MB/s until 300 ms | 180 to 247 MB/s |
| storm-busy | 1,492 | 88 | At most 34 MB/s until 300 ms, with a window of 0.1 to 0.5 MB | 70 to 126 MB/s, with a window of 0.9 to 2.2 MB |

Two causes looked removable. A stream keeps asking its first eight live holders, although some are busier than those that it leaves out. And on a busy
host, the opening seemed to end on waits that were no queue.

## What lost

Each change ran by itself, in turn with the unchanged code, with seeds 31 to 33. The cores waited for their host for 1, 2 and 25 s in the unchanged code's three turns,
and for 19, 73 and 12 s in the changes' turns, which were twice as long. That could hide a small gain.

| Measured, p99 over the wire's time | storm-fast | storm-shallow | storm-kv | storm-busy |
|---|---|---|---|---|
| Unchanged | 1.52, 1.64, 1.88 | 1.19, 1.19, 1.28 | 1.15, 1.17, 1.19 | 1.28, 1.27, 1.24 |
| A stream that must decode anyway asks the holders that owe it least | 1.63, 1.74, 1.75 | 1.20, 1.28, 1.15 | 1.20, 1.21, 1.13 | 1.29, 1.44, 1.24 |
| While its thread is late, a stream may open up again during its first 300 pieces | | | | 1.29, 1.25, 1.22 |
| A stream stays on the shared connections, which saves their second handshakes | 1.52, 2.11, 1.60 | | | |
| A window of at most 6 MiB, so that the sockets' bytes stay in the cache | 1.74, 2.01, 1.82 | | | |
| A stream's window always has 16 pieces, and not as few as 4 | | 1.25, 1.19, 1.17 | | |

Opening up again did shorten the slow start: the slowest resumes moved 49 to 89 MB/s between 100 and 200 ms, against 10 in the trace above. But that trace was the worst of four runs,
and the p99 did not change.

| Simulated: that ratio, and others' worst read p99 in ms | storm | storm-far | storm-kv | storm-busy |
|---|--:|--:|--:|--:|
| Unchanged | 1.21, 186 | 1.22, 261 | 1.12, 49 | 1.20, 121 |
| The holders that owe least | 1.21, 186 | 1.21, 273 | 1.12, 47 | 1.18, 117 |
| Opening up again, whether or not the thread is late | 1.25, 303 | 1.21, 357 | 1.12, 56 | 1.19, 124 |
| Staying on the shared connections | 1.23, 198 | 1.22, 266 | 1.11, 47 | 1.23, 116 |
| Passing over a holder that lags by 1 ms and a quarter, in place of 3 ms and a half | 1.25, 204 | 1.23, 278 | 1.12, 48 | 1.18, 115 |
| A first window of 128 KiB | 1.24, 215 | 1.22, 285 | 1.11, 52 | 1.18, 120 |
| A stream never lets its queue drain | 1.21, 186 | 1.21, 261 | 1.12, 49 | 1.20, 121 |
| Twice a stream's target | 1.19, 256 | 1.21, 294 | 1.11, 61 | 1.18, 129 |

Five more were measured once, and dropped:

- Half a stream's target gave 1.30 in storm-shallow.
- The whole target for a steady stream gave 1.24 in storm-kv, and 16 pieces gave 1.28 there.
- Allowing 16 ms in the hosts, in place of 4, gave 2.16 in storm-busy, on a noisy host.
- That, with requests that never gather, gave 1.68 in storm-fast.

## Appends behind a shallow queue

Before the fault, a shortened storm-shallow makes about five appends a second. So its p99 is the slowest of a handful, and was 57 to 184 ms in the seven runs above.
These runs had four times the appends for 6 s, which is 79 to 111 of them. The bound is 70 ms.

| Measured, seeds 41 to 43 | Median, ms | p99, ms |
|---|---|---|
| A queue of 20 ms | 29, 29, 30 | 43, 46, 55 |
| The workload's queue of 1.5 ms | 39, 36, 35 | 238, 108, 74 |
| That, and writes earn no target | 37, 31, 34 | 57, 62, 218 |

So the short queue is the cause. A working session's writes aim to keep about 350 KB queued where 190 fit, and lose packets (reasoned). Without the earned 192 KiB the median is a little better, but the tail
remains. Writes would also lose their share beside streams, which [slowed appends in storm](storm-traces.md#what-lost). A cure probably needs a window that learns the queue's size from its losses.

## Wrong guesses

- **Single runs misled us again.** The shared connections gave 1.52 and the small window 1.56 beside an unchanged 1.79, and 16 pieces gave 1.15 beside 1.21. None held in three more.
- **A dead etcd member seemed to cost 20 ms** in up to two fifths of a simulated storm's takeovers. But those gateways had last timed etcd during the preload, when a read took 6 ms and not 0.7.
  Real ones had mostly timed about 1 ms, after which they ask further members within 5.
