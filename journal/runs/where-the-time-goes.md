# Where the time goes in a storm

**A crowd of small resumes is limited by computing, and takes 11 times as long as bare TCP. Large resumes take 1.5 times as long at 25 Gbit/s, and twice at 100.
On slow links the wire is the limit. No storm waits for a disk.**

This is **one machine of 32 virtual cores (an AMD EPYC), and not 4,000 servers.** Its 22 to 48 hosts and all switches share those cores, so waits for a core are partly the lab's.
The processor time for each resume carries over to separate machines better than the latencies do. All figures are measured with TLS at the workloads' full size, shortened to 7 s (storm to 12), with `--quick`.
The build is 23a01921 with the dormant switches of [a trial](storm-factors.md). In each storm, three racks lose power and the busiest node freezes. No run had a violation, a failed call, or a block lost within its tolerance.

## The bounds

The seeds are 7101, 7102 and 7103, in that order. These runs were **not in turn** with 39d4699b, whose figures are from [other hours](#all-runs-and-39d4699b). The floor is a bare program that also encrypts, checksums and decodes, with no takeover and no other load.

| ms | Now | 39d4699b | Bound | Floor | |
|---|---|---|--:|---|---|
| storm-fast: the last | 1,707\*, 327, 312 | 311 to 338 | | 228, 248, 250 | |
| over bare TCP | 8.1\*, 1.58, 1.47 | | 1.15 | 1.09 to 1.19 | **missed** |
| the median | 92, 108, 92 | 107 to 128 | 70 | | **missed** |
| storm-mixed: large | 689†, 622, 575 | 617 to 676 | | 342, 362, 375 | |
| over bare TCP | 2.24†, 2.05, 1.88 | | 1.15 | 1.12 to 1.23 | **missed** |
| middling | 183†, 143, 129 | 170 to 185 | 100 | | **missed** |
| tiny | 86†, 69, 70 | 98 to 112 | 40 | | **missed** |
| storm-pages: small pages; odd pages | 422; 156 | 420; 160 | 380; 120 | | **missed** |
| storm-standby: 4 GiB can work | 41, 24 | | 40 | | met in one of two |
| storm-crowd: the p99; others' reads | 355; 15 | 765 to 788; 228 to 435 | 250; 60 | | **missed**; met |

\* **One large resume's takeover took 1,478 ms.** The other seven were as usual, and its stream then took 229 ms. The records were not kept, so the cause is not proven.
[Three timers](../bugs/flow/bug-H1900-a-takeover-waits-for-its-lookup.md) could hold a look-up for that long, and are mended since. After that, no takeover took as long as 150 ms in 100 real storms of this shape, with eight resumes each.
Those all followed one failure, so they say little of its first moment.

† The hypervisor took 7% of the cores.

An earlier build of the same day gave 304 and 87 ms in storm-fast, 551, 129 and 73 in storm-mixed, and 407 and 148 in storm-pages. It met displaced-dozers' bound of 280 ms with 246.
So the floor alone uses up the bounds on the large resumes. [Another entry](storm-factors.md) says what else stands in the way, and has shallow-uplink and the single calls.

## The table

Each column is one run in which the hypervisor took under 1% of the cores. Times are in ms.

| | storm | storm-fast | storm-mixed | storm-crowd |
|---|--:|--:|--:|--:|
| Seed | 7101 | 7102 | 7102 | 7101 |
| Resumes; critical MiB; links in Gbit/s | 54; 1,072; 0.5 | 8; 1,548; 25 | 42; 3,535; 100 | 272; 240; 25 |
| **The slowest 1% was ready after** | **2,245** | **327** | **622** | **355** |
| The limit: wire time | 2,193 | 194 | 259 | 6 |
| The limit on this machine: bare TCP | 1,670 | 207 | 303 | 31 |
| Times the wire; times bare TCP | 1.02; 1.34 | 1.69; 1.58 | 2.4; 2.05 | 57; 11 |
| The median: ours; wire; bare | 1,074; 760; 889 | 108; 23; 30 | 61; 0.2; 7 | 327; 1.3; 25 |
| **Phases: half, 90%, the last** | | | | |
| The takeover has returned | 42, 63, 101 | 14, 25, 25 | 28, 39, 46 | 207, 264, 286 |
| The first block is there | 307, 459, 641 | 36, 55, 55 | 57, 71, 78 | 322, 343, 353 |
| All critical blocks are there | 1,074, 1,378, 2,245 | 108, 327, 327 | 61, 111, 622 | 327, 346, 356 |
| The first append is acknowledged | 302, 407, 529 | 36, 45, 45 | 45, 55, 72 | 224, 277, 318 |
| Ready | 1,074, 1,378, 2,245 | 108, 327, 327 | 61, 111, 622 | 327, 346, 356 |
| **Others' requests: typical, slowest 1%** | | | | |
| Reads before | 36, 105 | 2.4, 6.1 | 1.8, 5.6 | 1.7, 4.8 |
| Reads in the worst 5 s | 58, 191 | 2.9, 14 | 1.9, 9.6 | 1.7, 15 |
| Appends before | 63, 109 | 5.5, 9.3 | 4.2, 7.7 | 3.2, 7.0 |
| Appends in the worst 5 s | 63, 274 | 6.3, 21 | 4.6, 28 | 3.2, 28 |
| **The 32 cores, up to the 90%** | | | | |
| Busy | 64% | 72% | 85% | 92% |
| in resuming clients; nodes | 25%; 24% | 26%; 32% | 39%; 35% | 44%; 34% |
| in other clients; etcd; the lab | 4%; 2%; 1% | 6%; 2%; 2% | 3%; 2%; 3% | 4%; 5%; 3% |
| Switching and receiving packets, mostly within those | 19% | 17% | 15% | 14% |
| Idle, waiting for a disk | 0% | 0% | 0% | 0% |
| Processor ms for each resume: its client; nodes | 208; 200 | 346; 425 | 33; 30 | 18; 14 |
| Ms waited for a core, likewise | 126; 117 | 222; 182 | 36; 24 | 48; 18 |
| Processor s for each GiB, likewise | 12; 11 | 1.8; 2.2 | 4.0; 3.6 | 33; 25 |
| **The mean resume of the first 90%** | 1,001 | 130 | 65 | 318 |
| Sending: its wire time (computed) | 754 | 47 | 0.9 | 1.3 |
| Computing, summed over its threads | 173 | 251 | 25 | 17 |
| Waiting for a core, likewise | 115 | 185 | 27 | 47 |

The last three rows overlap, so they do not add up. Of eight resumes, the 90% is the last, and that mean is of seven.

**How the limits were counted.** The wire time gives each resume its logical bytes at its fair share of its link and uplink, less the steady load, with no headers and no round trips.
Bare TCP is [the lab's replay](../decisions/testing/bare-replay.md) of the same bytes on the same links, with no takeover, cipher or other load. In storm it beats the wire time. That is possible because it has
the steady load's share too, and because a sender in the reader's own rack skips the uplink. The floor is `bench/roofline/link.py` with the storm's large and middling sizes, or for storm-mixed with the large one alone.

## What they waited for, and why the last were last

- **storm-crowd: each other's computing.** Clients and nodes use 32 ms for each resume, and 272 of those need 272 ms of all 32 cores. The tail is only 10 ms long. The last had more work, with 12 MiB.
- **storm-fast: more work.** The last two have 574 MiB, and the others about 70. For the first 100 ms the cores are short and the nodes serve the shorter streams first. [After that the link is full](storm-factors.md#the-trace).
- **storm-mixed: more work.** The last has 3 GiB, and runs alone after about 140 ms. It then moves about 7 GB/s with nearly half of the cores idle. Neither more holders nor more reading ahead changes that, and the bare program with a cipher reaches 9.
- **storm: the wire, and more work.** The last has 64 MiB, against a mean of 20, and the slowest wire time is 2,193 ms. On slow links a GiB costs clients and nodes 23 s, six times as much as in storm-fast.

## What stands in the way of each bound

These are the bounds that are missed. "Ours" is from the runs above and the linked entries. [The benchmarks](../../docs/benchmarks.md) have the release's own figures.

| The bound | Ours | The floor on this machine | What stands in the way, and how we know |
|---|---|---|---|
| storm-crowd: a p99 of 250 ms | 355 to 516 | [132 to 139](../decisions/network/order-in-a-crowd.md#what-remains), with the same dials, key exchanges and rounds | **Processor time, and the bound is above the floor.** The cores are 89% to 92% busy. The machine spends about 43 ms on each resume, and the bound leaves 26. No function of ours has 0.4 ms of that. Three data fragments give 363 to 404 |
| storm-mixed: tiny in 40 ms | 65 to 86 | Not measured with a cipher. Bare TCP's median is 7 | **The same fixed price, beside the large streams.** Half of the takeovers alone take over 28 ms, with the cores 85% busy |
| storm-mixed: middling in 100 ms | 129 to 183 | Not measured | **Short cores in the first 140 ms.** [No setting](storm-factors.md#the-settings) gained more than 7%, and that cost others' reads 10% |
| storm-fast: a median of 70 ms | 92 to 108 | Not measured with a cipher. Bare TCP takes 30 | **The price of a byte.** The first block comes at 36 ms. Both bounds of this storm together need [about 40 cores](storm-factors.md#what-a-byte-costs), and three quarters of that price are the kernel's, the cipher's and the checks'. [The first append](../decisions/flow/first-append.md) is not the cause |
| storm-fast: large in 1.15 times bare TCP | 1.47 to 1.58 | 1.09 to 1.19, with no takeover | **The floor uses up the bound,** and a takeover adds 0.1. The rest is [lost in the first 100 ms](storm-factors.md#the-trace). After that the link is full |
| storm-mixed: large, likewise | 1.88 to 2.24 | 1.12 to 1.23, alone and with no takeover | **The floor uses up the bound.** We lose 100 ms to the small resumes, and then move 7 GB/s where the floor moves 9. Nearly half of the cores are idle then, and that limit is not explained |
| storm-pages: 380 and 120 ms | 407 to 422; 148 to 156 | Not measured | **Not traced.** The simulator, which gives each thread a core, takes 333 to 336 ms for the slowest, so short cores are the likely cause |
| A new process resumes 8 MiB in 12 ms | 13.9 to 15.7 | [4.5 to 5.4](../decisions/network/order-in-a-crowd.md#what-remains), without key exchanges | **One thread makes all its handshakes,** which take [4.2 ms](../decisions/network/lean-handshakes.md#a-library-in-its-place). The bound is above the floor |
| shallow-uplink: others' reads in 100 ms | 249 to 299 | 88 (computed). The simulator, which drops nothing, gives 95 to 133 | **Drops in the first half second.** Sixteen flows with one smallest piece each [overflow the buffer](storm-factors.md#behind-a-shallow-uplink), so no window can prevent them. Smaller pieces were not tried |
| far-singles: 1.7 times the wire time, or 1,188 ms | 1,146 to 1,204, in a run of its shape | 1,140 (computed) | **The takeover's [five to eight round trips](../decisions/flow/long-paths.md).** The bound is not shown to be met |
| Single calls of 64 KiB: twice Mooncake | Reads 1.0 times; writes 1.2 | 2.4; 2.3 | **Waking eight nodes or more for each call.** [58% of a read is in the kernel](storm-factors.md#single-calls). The bounds are at 83% and 87% of the floor's rate |
| Reads of 2 MiB: twice Redis | 1.4 times | 1.4 | **The floor misses it too** |

**With fewer than 19 racks, an election in etcd sets the p99.** Extents then have no fifteenth slot, so a session that has lost four holders must roll before its first append. In 18 simulated storms with 15 to 18 racks, the slowest resume took
230 to 276 ms in the ten where etcd's leader lived, and 1,136 to 1,308 in the others. With 20 racks it took 87 ms either way.

The two known ways towards the crowd's bound are a narrow extent for each small session, and [lent connections](../decisions/network/lent-connections.md). Each alone gave 350 to 400 ms. They were not tried together.

## Before the lean handshakes

The rest of this page is of older builds. **Repair** was measured once, in power-fast. It began 3.0 s after the failure and ended at 11.3, which is 24 times its wire time of 0.36 s. It moved 11.0 GB to rebuild 2.0. No node used more than 0.15 cores over the run.
Others' reads went from 2.7 and 6.6 ms to 3.2 and 10.2. The 12 displaced sessions were ready after 231, 258 and 259 ms, against a wire time of 92. The lab samples the cores only in a storm, so this has no split by role.

### All runs, and 39d4699b

**No loss of speed since 39d4699b shows, but the noise would hide one of a tenth.** The hypervisor took up to a third of the cores during some storms. Its share follows each figure in brackets.
Both builds ran on today's lab, in turn, with the same seeds and shortened to 11 or 15 s. Each list is in the order of the pairs.

| ms | That build | 39d4699b |
|---|---|---|
| storm-fast, the last | 315 (0), 339 (4), 378 (10), 331 (1) | 311 (0), 570 (27), 489 (19), 338 (2) |
| its median | 101, 126, 140, 111 | 107, 211, 160, 128 |
| storm-mixed, large | 616 (0), 658 (0), 706 (2) | 617 (1), 721 (8), 676 (3) |
| middling; tiny | 168, 184, 181; 100, 107, 150 | 170, 246, 185; 98, 154, 112 |
| storm-crowd, p99 | 1,173 (2), 1,571 (33), 849 (6), 942 (8), 707 (2), 983 (8), 781 (1), 686 (1) | 788 (0), 1,375 (27), 1,055 (5), 1,019 (11), 1,200 (20), 1,074 (9), 892 (7), 765 (3) |
| a client's processor time | 34, 45, 36, 36, 35, 38, 35, 35 | 32, 42, 36, 37, 41, 38, 36, 35 |
| others' reads, p99 of the worst 5 s | 481, 1,055, 349, 498, 282, 494, 445, 425 | 228, 930, 448, 540, 608, 476, 553, 435 |
| storm, the last | 2,157 (13) | 2,455 (15) |

The first crowd looked like a regression, so five more pairs were run, one of them with its seed. They did not repeat it. That build is 5d1b4e6f in the first three pairs of each workload, and b83714ab after that.

Eight more runs had the workloads' whole length, awaited repair and read every block back. They lost no critical block, and left none degraded. The two with seed 6301 are of b83714ab, and the others of a99c2bfe with the new lab.

| | The slowest 1%; bare TCP | Bounds missed |
|---|---|---|
| storm, seeds 4101 and 6301 | 2,833; 2,353. 2,243; 1,793 | None in the first. Others' worst reads in the second, at 3.5 times the usual. They lost 101 and 135 bulk blocks, beyond their tolerance |
| storm-fast, 4101, 4102 and 6301 | 317; 208. 322; 207. 332; 221 | The ratio to the wire and the median in all. Others' reads in two, and the whole state's time in two |
| storm-mixed | 564; 297 | All three groups' times |
| storm-crowd | 836; 32 | The p99, and others' reads |
| power-fast | | Repair's time, and others' reads and appends |

## To repeat it

```sh
tools/lab run workloads/storm-fast.toml --tls --seed 6301 --json out.json    # storm_cpu, resume_phases_ms and resumes
bench/suite/play.py storm-crowd storm-mixed                                  # the shortened runs
```

For an older build, give this lab its folder with `--build`.
