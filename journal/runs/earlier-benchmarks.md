# The benchmarks as published with 0.2.0

These were measured on `00018c6` unless a table says otherwise, which is before [the fixes that cost speed](cost-of-fixes.md). Of their 35 targets for speed,
**18 were missed** in at least one run, and those figures are in bold. A session is *ready* when it has read its critical blocks and appended one, and has its
*full state* when it has read all. [The benchmarks](../../docs/benchmarks.md) have the current figures.

## A storm of resumes

[storm.toml](../../workloads/storm.toml) has 48 nodes in 24 racks, on links of 500 Mbit/s. Three racks lose power and the
busiest node freezes. At that instant 42 sessions of up to 512 MiB resume, together with those from the dead hosts.

| | Seed 9101 | Seed 9102 | Seed 9103 | Target |
|---|--:|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 | 0 |
| Ready, p99, ms | 2,303 | 2,321 | 2,235 |  |
| Its wire time, ms | 1,606 | 2,196 | 1,842 |  |
| Ready, p99 over wire time | **1.44** | 1.06 | 1.22 | ≤ 1.25 |
| Ready, median over wire time | 1.46 | 1.50 | 1.52 | ≤ 1.6 |
| Full state, p99 over wire time | 1.06 | 1.06 | 0.98 | ≤ 1.25 |
| Other sessions' read p99 in the worst 5 s, over before | **3.72** | 2.56 | **3.77** | ≤ 3 |
| Other sessions' append p99 before the fault, ms | 85 | 105 | 101 |  |
| Bytes received for each byte read | 1.02 | 1.02 | 1.02 | ≤ 1.08 |

`c66b8df` was ready after 1.46, 1.23 and 1.21 times the wire time, and others' worst 5 s were 7.5, 4.8 and 3.5.

## Every block is critical

[storm-kv.toml](../../workloads/storm-kv.toml) is the storm as an inference engine has it, on links of 2 Gbit/s. **These figures are of the older commit `bc83c9d`, without TLS.**

| | Seed 637237 | Seed 375084 | Seed 600274 | Target |
|---|--:|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 | 0 |
| Ready, p99 over wire time | **1.121** | **1.210** | **1.200** | ≤ 1.12 |
| Ready, median over wire time | 0.98 | 1.05 | 1.03 | ≤ 1.12 |
| Full state, p99 over wire time | 1.12 | 1.21 | 1.20 |  |
| Other sessions' read p99 in the worst 5 s, over before | 2.10 | 2.01 | 2.33 | ≤ 3 |
| Bytes received for each byte read | 1.0 | 1.0 | 1.0 | ≤ 1.08 |

## Switches with priorities

[storm-priorities.toml](../../workloads/storm-priorities.toml) is the same, through switches that honour DSCP marks. **These figures are of the older commit `bc83c9d`, without TLS.**

| | Seed 637237 | Seed 375084 | Seed 600274 | Target |
|---|--:|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 | 0 |
| Ready, p99 over wire time | **1.13** | **1.23** | **1.18** | ≤ 1.12 |
| Ready, median over wire time | 1.02 | 1.05 | 1.06 | ≤ 1.12 |
| Full state, p99 over wire time | 1.13 | 1.23 | 1.18 |  |
| Other sessions' read p99 in the worst 5 s, over before | **1.64** | **1.80** | 1.46 | ≤ 1.5 |
| Bytes received for each byte read | 1.00 | 1.01 | 1.00 | ≤ 1.08 |

## Shallow buffers

[storm-shallow.toml](../../workloads/storm-shallow.toml) has queues that hold 1.5 ms.

| | Seed 9101 | Seed 9102 | Seed 9103 | Target |
|---|--:|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 | 0 |
| Ready, p99, ms | 1,267 | 1,265 | 1,303 |  |
| Its wire time, ms | 1,005 | 1,009 | 1,025 |  |
| Ready, p99 over wire time | **1.26** | **1.26** | **1.28** | ≤ 1.2 |
| Ready, median over wire time | 1.13 | 1.14 | 1.13 |  |
| Full state, p99 over wire time | 1.14 | **1.18** | **1.22** | ≤ 1.15 |
| Other sessions' read p99 in the worst 5 s, over before | 2.60 | 2.34 | 2.13 | ≤ 3 |
| Other sessions' append p99 before the fault, ms | **263** | **255** | **268** | ≤ 70 |
| Bytes received for each byte read | 1.02 | 1.02 | 1.02 |  |

This is worse than `c66b8df`, which was ready after 1.23, 1.22 and 1.18 times the wire time, and whose appends took 92, 74 and 164 ms.

## Busy hosts

[storm-busy.toml](../../workloads/storm-busy.toml) has other programs that compete for the cores.

| | Seed 9101 | Seed 9102 | Seed 9103 | Target |
|---|--:|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 | 0 |
| Ready, p99, ms | 1,379 | 1,334 | 1,340 |  |
| Its wire time, ms | 1,023 | 1,009 | 988 |  |
| Ready, p99 over wire time | **1.35** | **1.33** | **1.36** | ≤ 1.2 |
| Ready, median over wire time | 1.28 | 1.27 | 1.26 |  |
| Full state, p99 over wire time | **1.21** | 1.17 | **1.27** | ≤ 1.2 |
| Other sessions' read p99 in the worst 5 s, over before | 5.72 | 5.47 | 7.03 |  |
| Other sessions' append p99 before the fault, ms | 45 | 37 | 35 |  |
| Bytes received for each byte read | 1.01 | 1.01 | 1.01 |  |

`c66b8df` was ready after 1.64 and 1.53 times the wire time.

## A long path

[storm-far.toml](../../workloads/storm-far.toml) adds delay under running clients. **These figures are of the older commit `bc83c9d`, without TLS.**

| | Seed 637237 | Seed 375084 | Seed 600274 | Target |
|---|--:|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 | 0 |
| Ready, p99 over wire time | 1.19 | 1.12 | 1.11 | ≤ 1.25 |
| Ready, median over wire time | 1.17 | 1.33 | 1.22 |  |
| Full state, p99 over wire time | 1.14 | 1.05 | 1.00 | ≤ 1.15 |
| Other sessions' read p99 in the worst 5 s, over before | 2.68 | 3.92 | 2.84 |  |

## Fast links

[storm-fast.toml](../../workloads/storm-fast.toml) has links of 25 Gbit/s, which is near the limit of the machine's cores. Its full state is that of
one or two sessions.

| | Seed 9101 | Seed 9102 | Seed 9103 | Target |
|---|--:|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 | 0 |
| Ready, p99, ms | 381 | 328 | 345 |  |
| Its wire time, ms | 197 | 194 | 196 |  |
| Ready, p99 over wire time | **1.94** | **1.70** | **1.77** | ≤ 1.2 |
| Ready, median over wire time | 6.77 | 5.31 | 6.24 |  |
| Full state, p99 over wire time | **1.22** | **1.18** | 1.13 | ≤ 1.15 |
| Other sessions' read p99 in the worst 5 s, over before | **2.65** | **2.17** | **2.39** | ≤ 2 |
| Other sessions' append p99 before the fault, ms | 13 | 15 | 13 |  |
| Bytes received for each byte read | 1.01 | 1.01 | 1.02 | ≤ 1.08 |

Without TLS, the p99 was 1.57, 1.45 and 1.54 times the wire time, and the median 3.5, 3.8 and 3.6. `c66b8df` with TLS had a p99 of 2.13 and 2.31, and a median of 7.7 and 9.0.

## A storm during repair

[storm-late.toml](../../workloads/storm-late.toml) begins its resumes after a zone has died, while one node's link is very slow.

| | Seed 9101 | Seed 9102 | Target |
|---|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 |
| Ready, p99, ms | 4,072 | 2,859 |  |
| Its wire time, ms | 3,216 | 2,634 |  |
| Ready, p99 over wire time | 1.27 | 1.09 | ≤ 1.4 |
| Ready, median over wire time | 1.58 | 1.70 |  |
| Full state, p99 over wire time | 0.95 | 1.96 |  |
| Other sessions' read p99 in the worst 5 s, over before | **3.99** | 2.63 | ≤ 3 |
| Other sessions' append p99 before the fault, ms | 85 | 100 |  |
| Bytes received for each byte read | 1.01 | 1.01 |  |

`c66b8df` was ready after 1.38 and 1.13 times the wire time, and had the full state after 0.97 and 1.89.

## Recorded agent sessions

[trace.toml](../../workloads/trace.toml) replays recorded sessions of a coding agent, and two racks fail. **These figures are of the older commit `bc83c9d`, without TLS.**

| | Seed 637237 | Seed 375084 | Target |
|---|--:|--:|--:|
| Violations of a guarantee | 0 | 0 | 0 |
| Failed calls | 0 | 0 | 0 |
| Ready, p99 over wire time | 1.31 | 1.64 | ≤ 2 |
| Ready, median over wire time | 1.29 | 1.42 |  |
| Full state, p99 over wire time | 1.11 | 1.31 | ≤ 1.4 |

## Repair on fast links

In [power-fast.toml](../../workloads/power-fast.toml), three of 24 racks lose power, on links of 10 Gbit/s. No call failed, and no guarantee was violated.

| | Seed 9101 | Seed 9102 | Target |
|---|--:|--:|--:|
| Other sessions' read p99 during repair, over before | **4.14** | **2.83** | ≤ 1.2 |
| Their append p99, likewise | **6.42** | **4.11** | ≤ 1.5 |
| Repair, s | 3.0 | 3.0 |  |

`c66b8df` took 4.6 and 4.3 s to repair, but disturbed the others less: reads by 2.68 and 2.82, and appends by 2.71 and 2.64.

## One client on loopback

One cold client on four cores writes and then resumes 8 GiB, by `bench/resume/run.py`. These are three runs of commit 182940c
on an idle machine with Zen 3 cores, where bare TCP reached 93 to 117 Gbit/s.

| | Run 1 | Run 2 | Run 3 | Target |
|---|--:|--:|--:|--:|
| Reading, healthy, as a share of bare TCP | **0.73** | **0.69** | **0.75** | ≥ 0.8 |
| Reading with two racks dead, likewise | **0.51** | 0.87 | **0.64** | ≥ 0.8 |
| Takeover, ms | 7.4 | 8.2 | 7.5 | ≤ 10 |
| Writing, Gbit/s | 37.1 | 31.7 | 34.5 | ≥ 30 |

The dead racks are drawn at random, and may hold no data fragment of the session. 0.1.0 reached 0.78 and 0.68 in one run on
another day. [The journal](../decisions/network/cheap-bytes.md) says where the time goes.

## How the storms were measured

[The lab](../../docs/testing/lab.md) ran real nodes, etcd members and clients on one idle virtual machine with 32 AMD EPYC cores.
Each host had a network namespace with a rate-limited link, and TLS was on. One build played all workloads with the same
settings. `c66b8df` played the same seeds, in turn with it, except that its runs of storm and storm-shallow were half an hour earlier.
Time ran out in the third round, so some rows have only two runs. The least retransmission timeout was chosen on these
seeds of storm-shallow. Flow control and hedging have changed since these runs. The tables of `bc83c9d` are older, and had TLS off.

**The runs were shortened.** Events were moved forward so that the first came after 6 s, except in trace.toml, and the
steady load ended 13 s after the last (9 s in storm-shallow, and 7 s in storm-fast). Busy hosts were busy from 2 s on. `--quick` neither
awaits repair nor reads everything back. power-fast.toml ran for 24 s, without it. For storm.toml the command was:

```sh
tools/lab run workloads/storm.toml --seed 9101 --tls --quick --set duration=19s \
  --set event.0.at=6s --set event.1.at=6s --set event.2.at=6s
```
