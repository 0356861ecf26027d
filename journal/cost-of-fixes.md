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
that [each request is inspected](bug-S1-nested-marks.md), and that it [names its node and cluster](bug-L5-whom-a-request-is-for.md).

## Racks that lose power

**On fast links, a small resume beside working sessions takes about twice as long, and repair ends about 2 s later.** That is the price of
[those sessions' latency](bug-H7-others-latency.md). In a storm, the slowest resume is ready about as soon as before, but the whole state may come later.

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

## Overload

**A machine catches up about 2 s later than it did.** For 10 s it lost most of its core, or its link was capped at 5 Mbit/s. The figures are the seconds until
its calls were timely again, and the aim is 10. Eight clusters with TLS ran side by side, each on four cores of an otherwise idle machine. No call failed.

| | `0f9f5e8` | `1dacb18`, before the last fixes of H1 and H7 | `e5aa573`, after them | The same, but writes give way to late reads |
|---|---|---|---|---|
| A starved core | 1, 1, 0 | 2, 3, 2 | 2, 3, 3 | 4, 3, 4 |
| A capped link | 6, 6, 4 | 6, 7, 7 | 7, 8, 7 | 7, 8, 7 |

So most of it came before those two fixes, which add a second at most. Nobody has traced it. Under a rising load, the first and the third of these commits
[both miss the aims](bug-H70-H71-overload.md). [H1's entry](bug-H1-starved-readers.md#goodput-and-recovery-under-overload) has runs with single fixes switched off.
