# Storms on `9c4b3c99`, beside 0.2.0

**Small resumes are two to three times as quick, but the slowest resume is about as far from its wire time as in 0.2.0.** The aim of 1.25 is met in storm, storm-kv and
storm-far, and missed in the others. In power-fast the working sessions still fare worse than before.

These are measured with TLS on 32 virtual cores of an EPYC without AVX-512, in turn with `8134435`. Seeds 8401 to 8403 were planned, but the third round was not finished.
These are all the runs. **None had a violation or a failed call.** A star marks a run in which the cores waited for their host for 10 s or more in all, and bold marks a missed bound.

| Resume p99 over the wire's time | 0.2.0 | `9c4b3c99` | Bound | [Bare TCP](storm-traces.md#the-floor) |
|---|---|---|--:|--:|
| storm-fast | 1.71, 1.92, 1.73 | **1.64, 1.66** | 1.2 | 1.24 |
| its median resume, ms | 313, 327, 315 | **106, 110** | 80 | |
| storm-kv | 1.19, 1.15\*, 1.30\* | **1.19, 1.15, 1.23**\* | 1.12 | 1.22 |
| storm | 1.44\* | 1.25\* | 1.25 | |
| storm-shallow | 1.20 | **1.28** | 1.2 | 1.35 |
| storm-busy | 1.41 | **1.35** | 1.2 | |
| storm-far | 1.17\* | 1.21 | 1.25 | |
| storm-late | 1.17\* | not run | 1.4 | |
| power-fast, ms | 490, 476\*, 471\* | 274, 277 | | |
| storm-pages: 768 MiB; odd pages, ms | | **815; 472**\* | 450; 200 | |
| storm-mixed: large; middling; tiny, ms | | **862; 275; 181**\* | 400; 150; 100 | |

That run of storm-pages waited 114 s for its host. An hour earlier, before the last changes to the windows, a quiet one with seed 1 took 423 ms.

| Others' read p99 in the worst 5 s, ms (over its usual) | 0.2.0 | `9c4b3c99` | Bound |
|---|---|---|--:|
| storm-fast | 11 (1.42), 11 (1.40), 12 (1.75) | 11 (1.74), 10 (1.47) | 2 |
| storm-kv | 33 (1.83), 37 (1.71)\*, 52 (2.61)\* | 46 (2.57), 47 (2.19), 42 (2.20)\* | 3 |
| storm | 335 (4.04)\* | 176 (2.08)\* | 3 |
| storm-shallow | 63 (1.52) | 77 (1.58) | 3 |
| storm-busy | 109 (3.21) | 98 (2.89) | |
| storm-far | 289 (5.08)\* | 326 (5.24) | |
| storm-late | 533 (6.39)\* | not run | 3 |
| power-fast | 13 (1.58), 13 (1.37)\*, 20 (2.27)\* | **15 (2.07), 15 (2.02)** | 1.5 |
| storm-pages; storm-mixed | | **36 (4.61)**\*; 22 (3.80)\* | 3; 30 ms |

So "none gets worse" is not shown. storm-shallow and storm-far were slower in their one run, and storm-kv's readers in two of three. In storm-shallow, appends before the
fault had a p99 of 127 ms against 89, where the bound is 70. In power-fast, repair had ended after 7.1 s in two runs of 0.2.0, and here it had not when the runs did, at about that time.

## What these runs do not show

- **The full workloads.** Events were moved to between 1 and 7 s, the runs ended after 5 to 12 s, and `--quick` neither awaits repair nor reads everything back. Where a storm's
  sessions have bulk blocks, most of those were left out, with the same critical bytes. In storm, the working sessions' blocks were all critical.
- **power, storm-crowd, crowded-link and thin-uplink,** which did not fit into the time.
- **Quite the same client.** Both load generators had [the faster check of blocks](../decisions/network/watched-sockets.md), which is `lab/loadgen/content.cc`. Only the newer one takes a stream's ready blocks by `next_if_ready`, which 0.2.0 lacks.

## Earlier runs, on `92fa5830`

The method was the same, with seeds 7301 to 7303 and the whole sessions, and the host was noisier. That commit's probe reported violations for sound extents (mended by 02c5fb0d).
With the mended one, storm-mixed and storm-pages had none, and the others were not run again.

| Median (worst) of three | 0.2.0 | `92fa5830` | Bound | |
|---|---|---|---|---|
| storm-fast: resume p99 over the wire's time | 2.03 (2.58) | 1.68 (2.31) | 1.2 | **missed** |
| others' read p99 in the worst 5 s, over its usual | 2.03 (2.60) | 1.85 (2.07) | 2 | **missed once** |
| storm-pages: 768 MiB in pages of 72 KiB, ms | 5,464 (6,154) | 478 (506) | 450 | **missed twice** |
| odd pages, ms | 532 (700) | 169 (178) | 200 | met |
| others' reads over their usual | 2.27 (4.24) | 1.89 (2.16) | 3 | met |
| storm-mixed: 3 GiB at 100 Gbit/s, ms | 978 (1,065) | 681 (783) | 400 | **missed** |
| middling resumes, ms | 496 (621) | 147 (173) | 150 | **missed once** |
| tiny resumes, ms | 110 (209) | 104 (113) | 100 | **missed twice** |
| others' reads, ms | 16 (47) | 11 (13) | 30 | met |
| storm-crowd: resume p99, ms | 1,160 (1,211) | 823 (2,548) | 350 | **missed** |
| others' reads, ms | 631 (781) | 371 (2,154) | 80 | **missed** |
| `read_during_settled` | 7.0 (7.8) | 9.7 (14.6) | 1.5 | **missed** |
| crowded-link: others' reads, ms | 1,576 (1,648) | 181 (237) | 400 | met |
| resume p99 over the wire's time | 1.17 (1.22) | 1.28 (1.37) | 1.4 | met |
