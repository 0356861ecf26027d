# The benchmarks as published with 0.3.0

These figures are of release 0.3.0, measured with TLS on one machine that emulates the network. When three racks lose power:

- **On links of 25 Gbit/s, a session of 4 GiB works again after 0.35 s,** when it has read the 14% that are critical. The median session takes 0.11 s.
- **On links of 500 Mbit/s, resumes take 1.1 to 1.3 times as long as the network needs.** On 25 Gbit/s it is 1.6 to 1.8 times.
- **Other sessions' slowest reads take about twice as long as usual** for a few seconds. It is three to six times with links of 100 Gbit/s,
  crowded links, or busy or distant hosts. Where a hundred or more new processes use up the cores, it is 16 to 79 times.

**Most storms miss their target for resumes.** [The journal](../runs/storm-limits.md) says what limits each.

## Storms

In a *storm*, three racks lose power, another node freezes, and many sessions resume at that instant.

- **Resume** is the p99 of the time until a session has been taken over, has read its critical blocks and has appended one. In most
  workloads that is the slowest resume.
- **Wire** is what the same bytes need on an ideal network with the same links.
- **Others' reads** is the p99 of the sessions that go on working, in their worst five seconds. **Usual** is their p99 before the fault.

A cell has one figure for each run, and less is better. Bold marks a target that 0.3.0 misses. A † marks a noisy run, in which the
virtual machine's host took away half a core or more on average. [The workload format](../../workloads/FORMAT.md) has exact definitions.

| Workload | Figure | 0.3.0 | 0.2.0 | Target |
|---|---|--:|--:|--:|
| [storm](../../workloads/storm.toml): 42 sessions of up to 512 MiB, 500 Mbit/s | Resume / wire | **1.28**, 1.23, 1.15 | 1.28, 1.09, 1.15 | ≤ 1.25 |
|  | Median resume, ms | 969, 1087, 1009 | 1015, 1042, 1033 |  |
|  | Others' reads / usual | 1.69, 2.00, 2.27 | 2.68, 3.00, 2.26 | ≤ 3 |
| [storm-fast](../../workloads/storm-fast.toml): two of 4 GiB, 25 Gbit/s | Resume / wire | **1.73**, **1.71**, **1.79** | 1.74, 1.88, 1.71 | ≤ 1.2 |
|  | Median resume, ms | **116**, **108**, **96.2** | 326, 325, 312 | ≤ 80 |
|  | Others' reads / usual | **2.14**, 2.00, 1.93 | 1.64, 1.71, 1.61 | ≤ 2 |
| [storm-kv](../../workloads/storm-kv.toml): every block is critical, 2 Gbit/s | Resume / wire | **1.20**, **1.21**, **1.27** | 1.16, 1.10, 1.17 | ≤ 1.12 |
|  | Others' reads / usual | 2.35, 1.99, 2.15 | 1.74, 1.83, 1.97 | ≤ 3 |
| [storm-priorities](../../workloads/storm-priorities.toml): the same, and switches honour DSCP | Resume / wire | **1.21**, **1.16**, **1.32**† | 1.14, 1.13, 1.30† | ≤ 1.12 |
|  | Others' reads / usual | **1.66**, 1.49, **1.94**† | 1.27, 1.31, 2.36† | ≤ 1.5 |
| [storm-pages](../../workloads/storm-pages.toml): small blocks, 25 Gbit/s | 768 MiB in blocks of 72 KiB, ms | **420**, **452**, **405** | 5013, 5429, 9747† | ≤ 380 |
|  | 96 MiB in mixed blocks, ms | **163**, **173**, **149** | 493, 505, 986† | ≤ 120 |
|  | Others' reads / usual | 1.88, 1.75, 1.95 | 1.93, 1.66, 2.66† | ≤ 3 |
| [storm-mixed](../../workloads/storm-mixed.toml): sessions of all sizes, 100 Gbit/s | 3 GiB, ms | **653**, **553**, **700**† | 942, 954, 893 | ≤ 400 |
|  | Up to 120 MiB, ms | **182**, **160**, **191**† | 519, 527, 465 | ≤ 100 |
|  | Up to 8 MiB, ms | **99.7**, **93.1**, **122**† | 137, 122, 118 | ≤ 40 |
|  | Others' reads, ms | 14.7, 13.0, 18.4† | 13.7, 13.3, 17.8 | ≤ 30 |
| [storm-crowd](../../workloads/storm-crowd.toml): 270 small sessions, 25 Gbit/s | Resume, ms | **731**, **598**, **871**† | 971, 682, 1720† | ≤ 250 |
|  | Others' reads, ms | **231**, **140**, **383**† | 366, 159, 905† | ≤ 60 |
| [storm-shallow](../../workloads/storm-shallow.toml): switch queues of 1.5 ms, 1 Gbit/s | Resume / wire | **1.24**, **1.36**, **1.28**† | 1.24, 1.16, 1.22† | ≤ 1.2 |
|  | Others' reads / usual | 1.60, 2.06, 2.14† | 2.16, 7.60, 2.80† | ≤ 3 |
| [storm-busy](../../workloads/storm-busy.toml): every core is busy, 1 Gbit/s | Resume / wire | **1.35**, **1.45**, **1.82**† | 1.40, 1.32, 1.53† | ≤ 1.2 |
|  | Others' reads, ms | 119, 154, 169† | 174, 157, 240† |  |
| [storm-far](../../workloads/storm-far.toml): round trips grow by 10 ms, 500 Mbit/s | Resume / wire | 1.11, 1.24, 1.22† | 1.16, 1.13, 1.25† | ≤ 1.25 |
|  | Others' reads, ms | 237, 351, 272† | 209, 240, 296† |  |
| [storm-late](../../workloads/storm-late.toml): 3 s after a zone fails, past a crawling node | Resume / wire | 1.18, 1.25, 1.22† | 1.02, 0.985, 1.05† | ≤ 1.4 |
|  | Others' reads / usual | 2.13, 1.76, 1.71† | 2.75, 3.04, 9.04† | ≤ 3 |
| [slow-holders](../../workloads/slow-holders.toml): 96 sessions on busy cores, no failure | Resume, ms | 1195 | 4400 | ≤ 6500 |
|  | Others' reads, ms | 82.8 | 1362 | ≤ 500 |
| [crowded-link](../../workloads/crowded-link.toml): 14 sessions on each link, no failure | Resume / wire | 1.16 | 1.14 | ≤ 1.4 |
|  | Others' reads, ms | 191 | 1583 | ≤ 400 |
| [thin-uplink](../../workloads/thin-uplink.toml): 7 behind each thin uplink, no failure | Resume / wire | 1.08 | 1.09 | ≤ 1.4 |
|  | Others' reads, ms | **417** | 2377 | ≤ 300 |

Compared with 0.2.0, small blocks resume twelve times as fast, and small sessions on fast links three times. In the last three workloads,
other sessions no longer wait for seconds.

**Some figures are worse than in 0.2.0.** Resumes take up to 12% longer in storm-kv, storm-priorities and storm-shallow. They are further from
their wire time in storm-late, and in two runs of storm-busy. Others' reads take up to 42% longer in storm-kv and storm-priorities, and up to 46% in
storm-far. Appends in storm-shallow take up to 84% longer.

### Beside the first version

The baseline, `60b5af8`, is the first commit that could play storm.toml. It has neither TLS nor repair, so it has less to do.

|  | Resume, ms | Reading all blocks / wire | Others' reads, ms | Memory / bytes stored |
|---|--:|--:|--:|--:|
| 0.3.0 | 1981, 2193, 2424 | 1.12, 1.21, 1.21 | 154, 204, 188 | 1.31, 1.31, 1.31 |
| The baseline | 2020, 2658, 2618 | 0.866, 0.774, 0.953 | 516, 519, 514 | 1.38, 1.37, 1.38 |

### With disks

Here all 48 nodes keep their data on [disks](../../docs/operating/disks.md), which share one virtual drive. The data also fits in their memory. The runs in
memory were made earlier, and not in turn with this.

|  | Resume, ms | Median resume, ms | Others' reads, ms | Append p99 before the fault, ms |
|---|--:|--:|--:|--:|
| storm, in memory | 1981, 2193, 2424 | 969, 1087, 1009 | 154, 204, 188 | 104, 84.7, 101 |
| storm, with disks | 1923 | 1106 | 182 | 103 |

## Repair

**On fast links, repair takes almost twice as long as in 0.2.0,** and other sessions still notice the failure more than they should.

| Workload | Figure | 0.3.0 | 0.2.0 | Target |
|---|---|--:|--:|--:|
| [power-fast](../../workloads/power-fast.toml): three racks fail, 10 Gbit/s | Repair ends, s | **12.8** | 7.16 | ≤ 6 |
|  | Repair / wire | **28.2** | 14.1 | ≤ 6 |
|  | Others' reads / usual | **1.86** | 1.57 | ≤ 1.5 |
|  | Read p99 during the fault / usual | **1.48** | 1.53 | ≤ 1.2 |
|  | Append p99 during the fault / usual | **1.75** | 1.01 | ≤ 1.5 |

## Beside Redis and Mooncake

Each system is set up to survive three racks, and runs over loopback **without TLS**. A client has one call in flight. In the resume, 32 sessions of
32 MiB move while three racks are frozen. [The method](../../docs/testing/comparison.md) has each system's settings. With blocks of 2 MiB:

|  | Slowest resume, ms | Memory / bytes stored | Writes, GiB/s | Their CPU s/GiB | Reads, GiB/s | Their CPU s/GiB |
|---|--:|--:|--:|--:|--:|--:|
| shardkeep | 108 | 1.29 | 6.19 | 3.98 | 15.9 | 1.58 |
| Redis | 6712 | 5.07 | 1.97 | 7.13 | 10.4 | 1.43 |
| Redis, reading replicas | 1934 | 5.07 |  |  | 9.90 | 1.49 |
| Redis, 20 servers in place of 80 | 369 | 5.02 | 1.38 | 5.44 | 6.87 | 0.966 |
| Mooncake Store | 5053 | 4.0 | 2.54 | 10.5 | 6.72 | 3.80 |

With blocks of 64 KiB, **Redis is two to three times as fast**:

|  | Writes, GiB/s | Their CPU s/GiB | Reads, GiB/s | Their CPU s/GiB |
|---|--:|--:|--:|--:|
| shardkeep | 0.575 | 38.7 | 1.32 | 15.5 |
| Redis | 1.15 | 11.2 | 4.47 | 2.29 |
| Redis, reading replicas |  |  | 4.45 | 2.28 |
| Redis, 20 servers in place of 80 | 1.07 | 8.50 | 4.11 | 1.82 |
| Mooncake Store | 0.494 | 44.6 | 1.31 | 16.1 |

The targets for the resume, the memory and the rate of large writes are met. **The other seven are missed.** They ask for twice the best peer's rate,
with its CPU time for a read and half of it for a write. Redis's resume time varies widely: [other runs](../runs/comparison-runs.md) took about 2 s.

## The roofline

`bench/roofline/run.py` runs shardkeep over loopback with TLS, in turn with a bare program that does only what must be done to each byte.
A cell has the median and the range of three rounds.

| | shardkeep | Bare | Target |
|---|--:|--:|--:|
| Restoring 4 GiB on one core, Gbit/s | 21.7 (21.2-22.2) | 23.1 (23.0-23.8) | |
| On four cores | **61.3** (54.8-63.3) | 63.6 (62.3-70.3) | ≥ 90 |
| On four cores, with three racks dead | **51.3** (46.2-51.6) | 60.8 (48.6-62.9) | ≥ 80 |
| Writing on four cores, Gbit/s | 24.1 (23.1-25.0) | 35.6 (26.1-36.0) | |
| A node serving on one core, Gbit/s | **16.4** (15.0-16.9) | 13.9 (13.1-14.0) | ≥ 25 |
| On four cores | **49.8** (48.0-54.5) | 56.3 (52.7-58.9) | ≥ 90 |
| Restoring 256 MiB in blocks of 2 MiB, ms | 70.5 (61.0-73.1) | 50.9 (50.6-53.2) | |
| In blocks of 64 KiB | 80.1 (79.7-81.9) | 45.1 (39.4-51.0) | ≤ 106 |
| In blocks of 16 KiB | 92.9 (91.2-102.2) | 46.2 (44.2-49.7) | ≤ 176 |
| A new process resuming 8 MiB, ms | **26.4** (21.8-30.2) | 5.8 (5.7-5.9) | ≤ 12 |
| Restoring into untouched memory, client's CPU s/GiB | 0.775 (0.742-0.777) | 0.530 (0.516-0.544) | ≤ 0.822 |

## Other missed targets

The workloads bound more figures than the tables above show. These are all that 0.3.0 missed in any run. In a shortened storm, few calls
count as *during the fault*, so those ratios scatter widely.

| Workload | Figure | 0.3.0 | 0.2.0 | Target |
|---|---|--:|--:|--:|
| storm-fast | Reading all blocks / wire | **1.25**, **1.20**, - | 1.27, -, 1.27 | ≤ 1.15 |
|  | Bytes received / bytes read | 1.01, 1.05, **1.16** | 1.03, 1.15, 1.01 | ≤ 1.08 |
|  | Append p99 during the fault / usual | **1.91**, 1.12, 0.991 | 0.472, -, 1.10 | ≤ 1.5 |
|  | Read p99 during the fault / usual | **1.65**, 0.416, 0.991 | 1.71, 0.370, 1.15 | ≤ 1.3 |
| storm-kv | Read p99 during the fault / before or after it | **1.35**, 1.19, **1.27** | 1.14, 1.23, 1.27 | ≤ 1.2 |
| storm-priorities | Median resume / wire | 1.12, 1.07, **1.25**† | 1.03, 1.04, 1.19† | ≤ 1.12 |
|  | Read p99 during the fault / before or after it | **1.22**, **1.16**, 1.03† | 1.14, 1.16, 1.54† | ≤ 1.1 |
| storm-crowd | Read p99 during the fault / before or after it | **4.00**, **3.10**, **8.43**† | 4.54, 3.23, 3.17† | ≤ 1.5 |
| storm-shallow | Append p99 before the fault, ms | **83.6**, **118**, **98.9**† | 66.9, 64.3, 56.9† | ≤ 70 |
|  | Read p99 during the fault / before or after it | -, **4.25**, 0.446† | -, 0.532, 1.16† | ≤ 1.2 |
| storm-busy | Reading all blocks / wire | 1.12, 1.12, **1.40**† | 1.17, 1.19, 1.33† | ≤ 1.2 |
| storm-far | Reading all blocks / wire | 1.12, **1.18**, **1.29**† | 1.26, 1.08, 1.07† | ≤ 1.15 |
| storm-late | Read p99 during the fault / before or after it | 1.16, 0.923, **1.29**† | 1.44, 1.07, 1.52† | ≤ 1.2 |
| storm-disks | Resume / wire | **1.33** |  | ≤ 1.25 |
|  | Read p99 during the fault / before or after it | **2.00** |  | ≤ 1.2 |

## How it was measured

[The lab](../../docs/testing/lab.md) ran real nodes, etcd members and clients on a virtual machine with 32 AMD EPYC cores without AVX-512, and 128 GiB.
Each host had a network namespace with a rate-limited link. All hosts share those cores, so they are the limit on fast links. Every
workload had the default settings, and every answer was checked. **No run had a violation or a failed call.**

The workloads from storm to storm-late ran on commit `52ee189`. The rest ran on `5d60d35`, which has two more fixes of bugs. 0.2.0 is `8134435` with today's
`lab/loadgen/content.cc`, so that both check blocks equally fast. The versions took turns with the same fresh seeds, and no run is left out.
**A cell with one figure had only one run.** Runs of the same code can [differ by a fifth or more](../runs/storm-trials.md#the-noise).

The nodes ran as root, so those of 0.3.0 could raise their priority on busy cores. Without that, [they gain less](../decisions/flow/scheduler.md).

**The runs were shortened,** in the same way for each version. The faults come after 4 to 7 s, and the load ends 6 to 10 s after the resumes
begin. The storms neither await repair nor read everything back. power-fast does both, and lasts 20 s. The peers' rates are timed for 2 or 3 s.
Sessions and links have their full size. [suite.toml](../../bench/suite/suite.toml) has each change.

To repeat them, run this as root on an idle machine:

```sh
git worktree add ../old 8134435 && cp lab/loadgen/content.* ../old/lab/loadgen/
make everything && make -C ../old everything
bench/suite/play.py storm storm-fast --versions 0.2.0=../old 0.3.0=. --seeds 52701 52702 52703
tools/lab compare --install && bench/suite/play.py compare storm-disks --seeds 52701
bench/roofline/run.py
```

## What was not measured

These workloads have **no figures for this release**: power, flap-power, flap-network, one-frozen, one-crawling, overload, trace, disks, the three strain
workloads, and the simulated fleets. Nor have the comparison's five workloads with TLS. Nothing was measured on separate machines.

The journal has older runs of [the workloads](../runs/performance-runs.md),
of [the comparison](../runs/comparison-runs.md), and on [200 real machines](../runs/real-fleet.md).
