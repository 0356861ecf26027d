# Making bytes cheap

**Reads are confirmed by a bare majority, releases go in batches, a write codes and checksums in one pass, and a busy reader keeps its
backlog in its own sockets.** Huge pages under the arena lost three times, and [won on a newer processor and kernel](#huge-pages-after-all).
The bytes themselves cost most, and a read costs 1.0 to 1.3 times as much as at the leanest Redis.

## Fewer messages

A read was 8 Gets and 14 marks, and an overwrite 10 Puts, 14 marks and 14 releases. Measured on an idle EPYC with `tools/lab compare`:

| CPU s/GiB | write | read |
|---|---|---|
| before | 3.62 to 3.69 | 2.30 to 2.35 |
| reads confirm with 8 slots; releases go in batches | 3.44 to 3.58 | 2.13 to 2.21 |
| and huge pages under the arena | 3.41 to 3.58 | 2.17 to 2.20 |

A third fewer messages saved only 5 to 7%. Huge pages by `MADV_COLLAPSE` (commit ae660e2) gained 2% with sendfile, and were dropped.

## A second round, on a Xeon

That machine was busy, so variants ran side by side in three rounds. Of two lists of figures, compare the first with the first.

| tried | CPU s/GiB without | with | |
|---|---|---|---|
| encode and checksum in one pass | 3.58, 3.82, 3.57 | 3.16, 3.50, 3.46 | kept |
| new marks to a bare majority, and to all every 50 ms | 3.16, 3.50, 3.46 | 3.15, 3.52, 3.33 | dropped: 13 to 17% fewer writes a second |
| releases wait 100 ms, not 25 (one round) | 3.18 | 3.17 | dropped: more memory, for nothing |
| no window for writes (one round) | 3.18 | 3.11 | the window stays |
| huge pages under the arena, again (reads) | 1.33, 1.57, 1.41 | 1.29, 1.48, 1.34 | dropped again: 3 to 6% |

The single pass showed no gain on an idle EPYC. Hedging after 3 ms, as tuned in the simulator, raised real reads from 1.15 to 1.43 s/GiB,
because nodes that wait for a core lost to the hedge and were avoided. Ignoring hedges that win within 15 ms gave 1.14.

## A reader that is limited by its cores

One cold client on four cores reached 0.56 of bare TCP's rate. It passed holders over for pieces that lay in its own socket, its receive
buffers were smaller than its window, and each request woke a node. These are medians and ranges of three runs in Gbit/s, on an idle
machine where bare TCP reached 82 to 94.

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

Never passing over a holder was as good on loopback, but took the simulated `storm-kv` from 1.07, 1.14 and 1.10 times the wire time to
1.08, 1.14 and 1.18. In CPU s/GiB, on the same machine:

| | read | write | |
|---|--:|--:|---|
| Before | 1.68, 1.82 | 4.35 | |
| A window may grow when half of it is used | 1.66, 1.70 | 4.00 | Kept |
| and huge pages under the arena | 1.76, 1.76 | 4.17 | Dropped for the third time, although a profile on Zen 5 had promised 9% |
| and one wake-up for a payload, by `SO_RCVLOWAT` | 1.71, 1.70 | 4.00 | Dropped |
| No worker threads (a second call) | 1.59 | 3.72 | Not kept: one fast stream needs them |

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

The 0.87 is probably a run whose dead racks held no data fragment. The largest known saving, 11% of a write, is [refused for safety](zero-copy.md).

## Huge pages after all

On an EPYC with AVX-512 and Linux 7.3, looking up the arena's small pages was a large part of `sendfile`. These are shortened runs of
read-cost.toml, in turn on eight cores of a busy machine:

| CPU s/GiB | without | with | |
|---|---|---|---|
| c66b8df | 1.00, 0.93, 0.99 | | |
| Huge pages under a new arena | 1.02, 1.02, 1.11 | 0.94, 0.91, 0.80 | Kept |
| and a peer is avoided only after two lost pieces in a row (3e26504) | 0.85, 0.80, 0.78 | 0.78, 0.71, 0.81 | Dropped |
| or after one, if that took over 20 ms (62e5026) | 0.83, 0.90, 0.81, 0.86, 0.89 | 0.88, 0.82, 0.74, 0.87, 0.76 | Dropped |

`tools/lab compare` then gave 0.91, 0.81 and 0.78, and 0.71, 0.81 and 0.81 for the leanest Redis. So the aim of costing no more is **not met**.

Huge pages also allocate 2 GiB in 0.17 CPU seconds in place of 1.9 to 2.5. Collapsing an existing file took 3.3 to 3.6 s, so an old arena
keeps its small pages. Either rule for avoiding peers took the simulated `one-crawling` from 1.17 times the usual p99 to 1.29 or 1.41. Three
savings of system calls made no difference to an occasional read with TLS: 2.0 and 2.2 ms with them, and 2.1 and 2.2 without.

Avoiding a peer for a multiple of its ping's time alone, and not of the piece's, saved 0 to 8% of a read. But it too hurt one-crawling, from 1.12 to 1.40 (simulated).

## A new process's buffers

**Buffers of about 2 MiB or more ask for huge pages.** An earlier trial on one long stream showed no gain, because that reuses its buffers. But a resume
keeps its blocks, so all its memory is fresh. A new Python process resumed 16 sessions of 16 MiB with TLS; these are medians of nine, in turn on a busy machine:

| | Page faults | The client's CPU, ms | Both ends' CPU for one session and a write, ms | |
|---|--:|--:|--:|---|
| Before | 68,000 | 348 | 90 | |
| Huge pages | 2,600 | 172 | 85 | Kept |
| and [later connections for streams](shared-connections.md) | 2,400 | 158 | 73 | Kept |
| and one gateway is pinged at the start, not three | | | 73 | Dropped |
| and pieces of up to 256 KiB whatever the window | 2,200 | 164 | 66 | Dropped: the simulated power-fast's resumes went from 1.16 to 1.32 |
