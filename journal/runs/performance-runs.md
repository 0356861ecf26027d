# Runs of the workloads

**With three racks silently dead and a node frozen, 0.1.0's slowest resume was ready in 1.07 to 1.31 times the wire time.** No run broke a
promise, failed a call, lost a critical block or ended with one degraded. But other sessions felt faults more than their bounds allow, and a
crawling node held up a few sessions for as long as it crawled. Commit c66b8df has this page with every row of every run.

These are three seeds at `b37a619` on an idle machine, except that the last two rows are of `92c0a66` on a busy one. Resumes are ratios to
their wire time, and other sessions' p99 to its value before the fault. Misses are in bold.

| | resume p99 | full state p99 | others' reads, during | worst 5 s | others' appends | repair over wire |
|---|---|---|---|---|---|---|
| storm | 1.07, 1.20, **1.31** | 0.95, **1.26**, 1.23 | **1.35**, 1.12, **1.20** | **4.55**, 2.91, **4.58** | | |
| storm with no fault | 1.05, 1.20, 1.14 | | | | | |
| storm-late | 1.19, 1.24, 1.24 | **2.18**, **3.20**, **2.60** | **33.6**, **1.38**, **1.52** | **299**, **115**, **112** | | |
| trace | 4.8, 1.3, 3.1 | 1.19, 1.19, 1.15 | | | | |
| power | | | **1.40**, **1.35**, **1.39** | 1.51, 1.56, 1.59 | **1.72**, **2.01**, **1.89** | 4.03, 3.34, 3.62 |
| one-frozen | | | 1.06, 1.03, 0.99 | | 0.87, 1.01, 0.86 | |
| one-crawling | | | 1.12, 1.04, 0.97 | | 1.10, **1.40**, 1.14 | |

In storm-late, two or three sessions waited 25 to 33 s for their whole state, which is [a limit of the code](../decisions/flow/reading.md#a-crawling-node).
In trace, `8497e1f` had kept its resumes within 1.5 times on other seeds, so a regression is not ruled out.

## Against earlier versions

The baseline, commit `60b5af80fcac076d80c3568f98715b82fa4250e7`, is the first that ran the storm, and has no repair. `24634cb` is from before
[the shorter queues](../decisions/flow/flow-control.md#the-first-design-a-delay-for-each-class-010) and [the fifteenth slot](../decisions/repair/code-width.md#a-resumes-first-write),
and these runs show no gain over it.

| storm, the same three seeds | `baseline` | `24634cb` | `b37a619` |
|---|---|---|---|
| resume p99 | **1.61**, **1.36**, **1.37** | 1.22, 1.10, **1.27** | 1.07, 1.20, **1.31** |
| resume p50 | 1.54, 1.49, 1.50 | **1.61**, 1.48, 1.57 | 1.46, 1.56, 1.54 |
| full state p99 | 1.23, 1.09, 1.23 | 1.17, 1.14, 1.17 | 0.95, **1.26**, 1.23 |
| others' worst 5 s | | **3.76**, 2.98, **6.59** | **4.55**, 2.91, **4.58** |

The next [flow control](../decisions/flow/flow-control.md), at `bc83c9d`, against 0.1.0's programs (`fdd2ae1`, under the lab of `83b3dad`), in shortened runs with
seeds 637237, 375084 and 600274 on an idle machine:

| 0.1.0, then `bc83c9d` | resume p99 | others' worst 5 s |
|---|---|---|
| storm | 1.29, 1.15, 1.26; 1.25, 1.21, 1.23 | 2.55, 3.35, 3.04; 2.86, 2.86, 4.50 |
| storm-kv, the first seed | 1.17; 1.12 | 8.89; 2.10 |
| storm-fast | 1.88, 1.63, 2.31; 1.72, 1.81, 1.46 | 2.45, 3.20, 3.47; 2.04, 1.69, 1.98 |

## 0.1.0 on every workload

Measured: the programs of `fdd2ae1`, seed 1, one run each, on an otherwise idle virtual machine with 32 EPYC cores.

| workload | resume p99 / wire | bare TCP | full state / wire | bare TCP | reads: settled, worst 5 s | appends, settled | repair / wire |
|---|--:|--:|--:|--:|--:|--:|--:|
| storm | 1.06 | 2.00 | 1.15 | 1.06 | 1.07, **3.4** | 1.11 | 3.9 |
| storm-late | 1.13 | 1.14 | 2.30 | 1.05 | **1.61**, **3.6** | 3.07 | 4.7 |
| storm-kv | **1.18** | 1.13 | 1.19 | 1.10 | 1.09, **10.1** | 1.60 | 3.6 |
| storm-priorities | **1.13** | 1.16 | 1.14 | 1.15 | **1.16**, **9.3** | 1.96 | 3.8 |
| storm-shallow | **1.21** | 1.18 | **1.17** | 1.06 | 1.19, 2.7 | 1.03 | 3.8 |
| storm-busy | **1.32** | | **1.39** | 1.15 | 1.45, 4.2 | 1.62 | **10.8** |
| storm-far | **1.77** | 1.10 | **2.25** | 1.06 | 2.24, 3.3 | 1.78 | |
| storm-fast | **1.96** | 2.31 | **1.29** | 1.30 | **1.51**, **3.2** | 1.25 | 104 |
| trace | **4.44** | 3.13 | 1.18 | 1.01 | | | 3.9 |
| power-fast | 1.79 | 4.50 | | | **3.11**, **3.5** | **4.99** | 7.1 |
| power | 1.29 | | | | 1.13, 1.5 | **1.86** | 3.5 |
| flap-power | 1.14 | | | | 1.00, 1.4 | 0.46 | 3.8 |
| flap-network | 1.30 | | | | 0.97, 1.6 | 0.42 | 2.9 |
| one-frozen | | | | | 0.97, 1.3 | 0.94 | |
| one-crawling | | | | | 0.96, 1.2 | **1.48** | |

Bold misses the workload's bound. Also missed were storm's median resume (1.62), storm-shallow's appends before any fault (p99 249 ms), and
storm-fast's read amplification (1.09). Bare TCP's columns are from a **busy** machine and from Python's threads, so they decide nothing, and
are no floor where they are above 2. In a full run of storm-far, repair took 50 times the wire time, which was not traced.

## With TLS, after 0.1.0

**Resumes with TLS are faster than at `c66b8df`, but storm-fast and storm-busy still miss their aims, and other sessions gain nothing.** These are
`tools/lab run workloads/W.toml --tls --quick` with seeds 7301 to 7303, in turn on an otherwise idle virtual machine with 32 Zen 3 cores. No call failed and no
promise was broken. Misses are in bold, and [what limits the storms](../decisions/network/tls-records.md#what-is-left-of-a-storm-at-25-gbits) is described elsewhere.

| | `c66b8df` | `dca1112` | Aim |
|---|---|---|--:|
| storm-fast: resume p99 | 2.28, 2.15, 2.50 | 1.86, 2.01, 1.98 | |
| the same in the clear | 1.43, 1.57, 1.71 | 1.58, 1.63, 1.41 | |
| the first over the second | 1.59, 1.37, 1.46 | **1.18, 1.23, 1.40** | 1.15 |
| the median resume | 7.8, 6.9, 8.3 | **5.7, 6.2, 5.4** | 3.5 |
| the same in the clear | 3.7, 3.7, 3.8 | 4.2, 3.0, 3.9 | |
| others' reads in the worst 5 s | 2.1, 2.8, 1.9 | 3.5, 2.7, 3.3 | |
| storm-busy: resume p99 | 1.59, 1.63, 1.64 | **1.38, 1.41, 1.42** | 1.3 |
| others' reads in the worst 5 s | 11.0, 6.3, 4.5 | 5.6, 8.8, 9.0 | |
| storm-shallow: resume p99 | 1.26, 1.25, 1.25 | 1.21, 1.21, 1.27 | |
| the full state | 1.20, 1.18, 1.17 | 1.18, 1.15, 1.22 | |
| the slowest append before the fault, ms | 80, 92, 109 | 79, 98, 87 | |
| others' reads in the worst 5 s | 2.1, 2.1, 2.3 | 2.9, 2.4, **3.4** | 3 |
| power-fast: others' reads during repair | 3.0, 4.0, 3.8 | **3.7, 4.4, 4.6** | 2 |
| their appends | 3.8, 4.2, 2.4 | **4.5, 6.6, 4.4** | 3 |
| repair over its wire time | 11.6, 11.0, 13.5 | 6.9, 7.5, 8.2 | |
| A cold resume of 2 MiB with an append: CPU at both ends, ms | 131, 133, 127 | 51, 55, 52 | half |
| Gbit/s that a node serves | 8.1, 8.4, 8.4 | 25.5, 29.8, 29.6 | 25 |
| for each core that it uses | 8.1, 8.4, 8.4 | **7.7, 7.6, 7.5** | no less |
