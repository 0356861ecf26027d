# What the fixes cost together

**Large blocks cost about what they did, and small ones may cost a tenth to a quarter more.** The runs scatter too much to say more.

This is `shardkeep bench` with eight sessions, against `shardkeep up --racks 20 --memory 256MiB` on loopback and without TLS. The two commits
took turns on an otherwise idle virtual machine with 32 cores. The figures are calls a second, one for each run.

| Phase | Blocks | `0f9f5e8` | `c7c534a` |
|---|---|---|---|
| write | 2 MiB | 1,120, 928, 1,148 | 1,017, 1,200, 1,143 |
| resume | 2 MiB | 39, 119, 118 | 118, 128, 123 |
| stream | 2 MiB | 17, 40, 39 | 34, 40, 37 |
| read | 2 MiB | 1,920, 1,978, 1,889 | 1,772, 1,884, 1,884 |
| write | 4 KiB | 2,337, 2,319, 2,150 | 1,758, 2,046, 2,181 |
| resume | 4 KiB | 33, 33, 36 | 25, 29, 34 |
| stream | 4 KiB | 5.8, 6.4, 5.8 | 3.8, 4.4, 6.4 |
| read | 4 KiB | 3,908, 4,260, 4,655 | 4,228, 4,201, 4,369 |

A whole run took 166 to 197 seconds of processor time before, and 180 to 208 after. Nobody has traced the difference. The likely causes are
that [each request is inspected](../bugs/tenants/bug-S1-nested-marks.md), and that it [names its node and cluster](../bugs/membership/bug-L5-whom-a-request-is-for.md).

## Racks that lose power

**On fast links, a small resume beside working sessions takes about twice as long, and repair ends about 2 s later.** That is the price of
[those sessions' latency](../bugs/flow/bug-H7-others-latency.md). In a storm, the slowest resume is ready about as soon as before, but the whole state may come later.

The two commits took turns on an otherwise idle virtual machine with 32 cores, with TLS and seeds 9301 to 9303. These are all the runs, and none had a
violation or a failed call. Each was `tools/lab run workloads/NAME.toml --tls --seed N`. The storms also had `--quick`, which neither awaits repair nor reads everything back.
"Others" are the sessions that go on working, and their figures are a p99 over that before the fault.

| storm | `0f9f5e8` | `8341abe` |
|---|---|---|
| Ready, p99, ms | 2,762, 1,864, 2,223 | 2,467, 1,955, 2,163 |
| The same over wire time | 1.18, 1.35, 1.37 | 1.22, 1.42, 1.31 |
| Ready, median, ms | 1,112, 1,029, 1,115 | 1,126, 1,008, 1,099 |
| Full state, p99 over wire time | 1.00, 1.07, 0.99 | 1.06, 1.25, 1.30 |
| Others' reads in the worst 5 s | 5.03, 4.59, 4.12 | 3.37, 3.24, 4.60 |
| Others' appends during repair | 1.85, 1.85, 2.53 | 2.87, 2.63, 2.64 |
| Repair ends after, s | 30.7, 26.7, 27.2 | 31.0, 24.6, 26.8 |

| storm-fast | `0f9f5e8` | `8341abe` |
|---|---|---|
| Ready, p99, ms | 352, 335, 348 | 365, 368, 364 |
| The same over wire time | 1.81, 1.72, 1.76 | 1.87, 1.89, 1.84 |
| Ready, median, ms | 157, 147, 113 | 340, 341, 339 |
| Full state, p99 over wire time | 1.26, 1.24, 1.21 | no session was whole, 1.12, 1.29 |
| Others' reads in the worst 5 s | 2.93, 3.36, 2.08 | 1.55, 1.46, 1.46 |
| Others' appends during repair | 0.63, 1.03, 0.78 | 2.30, 1.59, 1.09 |
| Repair ends after, s | 20.5, 17.8, not within the run | 20.6, not within the run, 9.8 |

| power | `0f9f5e8` | `8341abe` |
|---|---|---|
| Ready, p99, ms | 494, 508, 450 | 450, 466, 431 |
| Ready, median, ms | 314, 323, 341 | 317, 365, 337 |
| Others' reads in the worst 5 s | 1.38, 1.47, 1.35 | 1.45, 1.51, 1.40 |
| Repair ends after, s | 10.2, 10.6, 11.1 | 12.3, 12.4, 13.4 |

| power-fast | `0f9f5e8` | `8341abe` |
|---|---|---|
| Ready, p99, ms | 282, 290, 297 | 521, 513, 510 |
| Ready, median, ms | 251, 254, 236 | 473, 471, 464 |
| Others' reads in the worst 5 s | 4.24, 4.20, 3.52 | 1.62, 1.63, 1.63 |
| Repair ends after, s | 5.8, 5.8, 6.3 | 7.9, 7.6, 8.4 |

Before the faults, the p99s of reads and appends overlap between the commits, except in storm-fast, where reads took 7.4 to 7.6 ms in place of 6.5 to 7.4. Memory for
each byte stored is the same. Nobody has traced the later full state in storm, or the slower appends during the storms' repairs. Nothing was done to win any of this back.

## The same runs on a later commit

**`1e190c58` costs about what `8341abe` did.** While three racks were repaired, others' read p99 rose 1.7 times at most, and the promise is twice.
The storms are outside that promise.

The method, the seeds and the kind of machine are those of the section above, and `0f9f5e8` ran again in turn. These are all the runs.
One of the 24 gave no figures: in power with seed 9301 on `1e190c58`, the lab stopped before the timed part with "the recorders did not start".
Its logs were not kept, the cause is unknown, and the run was not repeated. None of the other 23 had a violation, a failed call or a crash.

| storm | `0f9f5e8` | `1e190c58` |
|---|---|---|
| Ready, p99, ms | 2,678, 1,849, 2,237 | 2,957, 1,732, 2,152 |
| The same over wire time | 1.25, 1.35, 1.40 | 1.26, 1.26, 1.33 |
| Ready, median, ms | 1,141, 1,027, 1,081 | 1,136, 1,077, 1,162 |
| Full state, p99 over wire time | 1.13, 1.33, 1.28 | 1.23, 0.99, 1.33 |
| Others' reads in the worst 5 s | 2.91, 3.23, 3.82 | 3.46, 3.89, 4.37 |
| Others' appends during repair | 3.79, 2.49, 2.64 | 2.39, 2.27, 4.44 |
| Repair ends after, s | 30.7, 27.3, 28.3 | 31.9, 24.7, 26.9 |

| storm-fast | `0f9f5e8` | `1e190c58` |
|---|---|---|
| Ready, p99, ms | 341, 366, 374 | 356, 373, 384 |
| The same over wire time | 1.75, 1.88, 1.89 | 1.83, 1.91, 1.94 |
| Ready, median, ms | 130, 153, 146 | 349, 351, 351 |
| Full state, p99 over wire time | 1.26, no figure, no figure | no figure, 1.30, no figure |
| Others' reads in the worst 5 s | 2.16, 2.66, 2.83 | 1.64, 1.61, 1.41 |
| Others' appends during repair | 1.35, 0.52, 1.48 | 0.91, 1.06, 1.29 |
| Repair ends after, s | 9.0, 20.9, not within the run | 20.1, 8.8, not within the run |

| power | `0f9f5e8` | `1e190c58` |
|---|---|---|
| Ready, p99, ms | 483, 509, 440 | no run, 498, 491 |
| Ready, median, ms | 345, 337, 309 | no run, 341, 328 |
| Others' reads in the worst 5 s | 1.66, 1.45, 1.28 | no run, 1.38, 1.30 |
| Others' appends during repair | 1.87, 1.64, 1.77 | no run, 1.78, 1.86 |
| Repair ends after, s | 10.6, 9.6, 11.7 | no run, 11.9, 11.5 |
| Bulk blocks lost, all beyond their tolerance | 172, 141, 219 | no run, 47, 191 |

| power-fast | `0f9f5e8` | `1e190c58` |
|---|---|---|
| Ready, p99, ms | 291, 273, 291 | 523, 513, 509 |
| Ready, median, ms | 243, 253, 255 | 470, 465, 469 |
| Others' reads in the worst 5 s | 4.17, 3.99, 3.98 | 1.49, 1.66, 1.38 |
| Others' appends during repair | 5.41, 7.12, 3.76 | 1.46, 1.69, 1.46 |
| Repair ends after, s | 5.6, 5.6, 6.0 | 7.8, 7.7, 8.1 |

In storm, others' worst 5 s were worse on `1e190c58` with every seed, though `0f9f5e8` itself had 4.1 to 5.0 in the section above. Before the faults, the p99s overlap
between the commits, except in storm-fast. There reads took 7.5 to 8.5 ms in place of 6.7 to 7.5, and appends 13.7 to 14.4 ms in place of 12.0 to 13.7. Memory for each byte stored is the same.
Each of the eleven runs of `1e190c58` with figures missed at least one of its workload's aims for speed, which are stricter than the promise, and so did ten of the twelve of `0f9f5e8`.

## Five mechanisms replaced after 0.2.0

**The median resume, others' reads and repair cost about what they did. The slowest resume and others' appends may be slower.** None of the 18 runs had
a violation, a failed call, a crash or a block lost within its tolerance.

This compares 0.2.0 (`8134435`) with `156b6018`, which has the new [recovery](../decisions/verdicts/gone.md), [epochs](../decisions/rollback/epochs.md), [errors for a loss](../decisions/verdicts/two-errors.md),
[identity](../decisions/membership/identity-is-given.md) and [class of a block](../decisions/log/class.md). Later fixes, some of them to streams, are not measured, and neither is any change by itself.
The commits took turns on a quiet machine with 32 cores, each with its own lab and no warm-up. Each run was `tools/lab run workloads/NAME.toml --tls --seed N`,
and storm-fast also had `--quick`. The seeds were 73411 to 73413. The slowest resume looked worse after those, so storm also ran with 73414 to 73416, on a second such machine.
These are all the runs, in the order of their seeds.

| storm | `8134435` | `156b6018` |
|---|---|---|
| Ready, p99, ms | 1,478, 1,900, 2,246, 2,562, 2,727, 2,490 | 1,606, 3,123, 2,134, 2,365, 2,731, 2,170 |
| The same over wire time | 1.21, 1.23, 1.27, 1.19, 1.25, 1.11 | 1.44, 1.54, 1.21, 1.40, 1.25, 1.01 |
| Ready, median, ms | 1,024, 1,184, 973, 1,074, 1,072, 1,007 | 1,045, 1,139, 996, 1,041, 1,126, 1,060 |
| Full state, p99 over wire time | 1.00, 1.12, 1.02, 0.90, 1.16, 1.12 | 1.18, 1.10, 1.12, 1.31, 1.05, 1.13 |
| Others' read p99 before the fault, ms | 95, 80, 90, 75, 83, 83 | 91, 82, 91, 76, 87, 79 |
| The same during repair | 128, 119, 135, 99, 123, 114 | 123, 111, 137, 116, 119, 123 |
| The same in the worst 5 s | 227, 443, 506, 295, 237, 225 | 253, 229, 247, 325, 294, 239 |
| Others' append p99 before the fault, ms | 99, 122, 119, 98, 106, 94 | 113, 116, 130, 107, 146, 109 |
| The same during repair | 299, 265, 244, 252, 266, 352 | 298, 344, 307, 348, 275, 375 |
| Repair ends after, s | 24.3, 25.7, 27.0, 28.2, 32.0, 25.7 | 24.0, 29.5, 27.7, 27.5, 32.2, 25.0 |
| Bulk blocks lost, all beyond their tolerance | 216, 278, 221, 92, 473, 280 | 189, 113, 96, 74, 461, 415 |

| storm-fast | `8134435` | `156b6018` |
|---|---|---|
| Ready, p99, ms | 397, 372, 383 | 407, 377, 372 |
| The same over wire time | 2.03, 1.89, 1.96 | 2.08, 1.92, 1.90 |
| Ready, median, ms | 336, 326, 330 | 350, 336, 337 |
| Full state, p99 over wire time | 1.19, no session was whole, 1.28 | 1.31, 1.23, 1.26 |
| Others' read p99 before the fault, ms | 7.2, 7.1, 7.3 | 7.0, 7.3, 7.6 |
| The same during repair | 8.3, 16.4, 8.5 | 9.3, 25.4, 5.8 |
| The same in the worst 5 s | 12.3, 11.1, 11.9 | 14.4, 10.9, 11.0 |
| Repair ends after, s | 8.2, not within the run, 10.3 | 8.2, not within the run, not within the run |

In storm, the p99 is the slowest of 54 resumes. It missed the aim of 1.25 times wire time in three runs of `156b6018`, and in one of `8134435`. The ratio's median rose from
1.22 to 1.33, but that of the time itself fell from 2,368 to 2,268 ms. A seed does not give both commits the same run: with 73414 the slowest resume was faster
on `156b6018`, and its wire time was 1,690 ms in place of 2,146. So six pairs neither show a cost nor rule one out. The worst run, 3,123 ms, was not traced. In the last three pairs the
median `resume` call took 76 to 83 ms on both commits, and the slowest resumes were waiting for their critical blocks.

Others' append p99 in storm was higher in five pairs of six, both before the fault and during repair, where its median rose from 266 to 325 ms. In storm-fast the median resume was 7 to 14 ms later
with every seed. Wherever repair did not end within that run, a resumed session had lost a block, and waited about 18 s for its full state. The p99 during repair leaves out that time, so it rests on few reads.

Memory for each byte stored is the same. Every run of `156b6018` missed at least one of its workload's aims for speed, and so did seven of the nine of `8134435`.

**That p99 is the second slowest of about 180 appends,** so it scatters by more than this rise. In the simulator, with seeds 1 to 4, it was 192, 186, 182 and 214 ms on `8134435`, and
202, 210, 154 and 272 ms with these fixes and [the scheduler](../decisions/flow/scheduler.md). The medians were 98, 96, 92 and 95 ms against 95, 98, 91 and 95. Nodes sent at most 2% more messages, and owners rolled, took
ballots and sent records again as often. So the simulator shows no cost and clears the first suspect below. A cause that only real processes have is not ruled out.

These suspects come from the diffs, and the last two have not been tested:

- For appends, the stewards' extra rounds share the links. A trim now finds a chosen mark before it frees, and a swap needs a clearance (`rebuild/clearance.cc`).
- For the median resume, a stream now takes a snapshot, and a new client polls its seeds differently.
- For the slowest resume, nothing stands out, since the pacing and hedging of a gather have not changed. A read that comes up short does more before it gives a block up (`read/loss_proof.cc`), which could take links from others.

## Overload

**A machine catches up about 2 s later than it did.** For 10 s it lost most of its core, or its link was capped at 5 Mbit/s. The figures are the seconds until
its calls were timely again, and the aim is 10. Eight clusters with TLS ran side by side, each on four cores of an otherwise idle machine. No call failed.

| | `0f9f5e8` | `1dacb18`, before the last fixes of H1 and H7 | `e5aa573`, after them | The same, but writes give way to late reads |
|---|---|---|---|---|
| A starved core | 1, 1, 0 | 2, 3, 2 | 2, 3, 3 | 4, 3, 4 |
| A capped link | 6, 6, 4 | 6, 7, 7 | 7, 8, 7 | 7, 8, 7 |

So most of it came before those two fixes, which add a second at most. Nobody has traced it. Under a rising load, the first and the third of these commits
[both miss the aims](../bugs/flow/bug-H70-H71-overload.md). [H1's entry](../bugs/flow/bug-H1-starved-readers.md#goodput-and-recovery-under-overload) has runs with single fixes switched off.

## The fixes after 0.3.0

**Three runs show no cost beyond their scatter.** None of the 18 had a violation, a failed call or a block lost within its tolerance.

0.3.0 (`7c022a74`) and `6e94200e` took turns on a virtual machine with 32 cores, with no warm-up. Each run was `tools/lab run workloads/NAME.toml --quick --seed N`, with
seeds 88401 to 88403, and the storms had `--tls`. These are all the runs. The host was not quiet: in 0.3.0's first turn the cores waited twice as long for it as in any other.
Later fixes, to replacements and rollbacks, are not measured.

| storm-fast | `7c022a74` | `6e94200e` |
|---|---|---|
| Ready, slowest, ms | 332, 386, 400 | 369, 355, 312 |
| The same over wire time | 1.70, 1.95, 2.05 | 1.89, 1.80, 1.60 |
| Ready, median, ms | 143, 135, 130 | 149, 128, 120 |
| Others' reads in the worst 5 s | 2.75, 1.90, 2.51 | 2.14, 2.05, 1.71 |

| storm-pages | `7c022a74` | `6e94200e` |
|---|---|---|
| Ready, slowest, ms | 452, 410, 461 | 454, 409, 471 |
| The same over wire time | 1.75, 1.58, 1.78 | 1.75, 1.57, 1.82 |
| Ready, median, ms | 125, 92, 120 | 103, 102, 129 |
| Others' reads in the worst 5 s | 2.00, 1.64, 1.95 | 1.79, 1.39, 1.84 |
| Repair over its wire time | 46, 55, 56 | 51, 105, 52 |

| write-cost | `7c022a74` | `6e94200e` |
|---|---|---|
| Appends, MB/s | 4,241, 5,153, 6,157 | 5,535, 5,188, 5,143 |
| Their p99, ms | 17.7, 13.4, 10.1 | 12.3, 13.5, 13.9 |
| Processor seconds for each GiB | 4.33, 4.07, 4.05 | 4.07, 4.02, 4.08 |

Memory for each byte stored is the same. Nobody has traced the one repair that took twice as long.
