# Runs of the workloads, up to 0.1.0

With three racks silently dead and a node frozen, the slowest of a storm of resumes was ready to work
in **1.07 to 1.31 times the wire time**: what its bytes need on an ideal network. The whole state took 0.95 to 1.26 times.
No run of `b37a619` broke a promise, failed a call, lost a critical block or ended with one degraded. But **each of those two
figures misses its bound of 1.25 under one seed of three**, other sessions feel faults more than their bounds allow, and
a crawling node holds up a few sessions for as long as it crawls.

## The machine, and how far to trust it

The storms, the recorded sessions and power.toml are of commit `b37a619`, on a virtual machine with 32 AMD EPYC cores,
125 GiB and Linux 6.18. The release's `src/` is that of `92c0a66`, which adds two fixes off these paths. The flapping racks and the one bad
node are of that commit, on a 32-core Xeon that also ran other work.

Nothing else ran in the EPYC machine, and its host was quiet: the cores waited for it for at most 0.6% of their time under any seed.
Where the lab's own lag is above a millisecond or two, suspect the machine; in the storms it stayed below 1.2.
The seeds were fresh, and no run is left out. A time limit ended the third seed's storm with no fault, which
gave no report, and its power.toml was not begun. Those two were then played once on the Xeon, at `b37a619`, and are marked so.

```sh
seed=831356                                       # and 490280, 112726: about 8 minutes each
tools/lab figures --seed $seed --traces DIR
```

That plays the storm, the storm with no fault and power.toml one at a time, and then the late storm beside the recorded sessions.
[The lab](../docs/testing/lab.md) says how they are played, and [FORMAT.md](../workloads/FORMAT.md) what each figure means.
Of so few resumes, p99 is the slowest. The full-state times leave out sessions that lost bulk blocks, which three
dead racks can cause. Misses are in bold.

## The release itself

Once more at `92c0a66`, on the Xeon beside a soak, with `tools/lab run workloads/W.toml --seed 604417`. No violation and no failed call.

| | resume p99 over wire time | p50 | full state | others' reads, during | worst 5 s |
|---|--:|--:|--:|--:|--:|
| storm | 1.07 | 1.51 | 0.94 | **1.23** | **3.12** |
| the same with `--tls --quick --set duration=37s` | 1.14 | **1.63** | 1.11 | 1.08 | 2.71 |
| late storm | 1.29 | | **2.11** | **7.58** | **136** |
| recorded sessions | | | 1.21 | | |
| power | | | | **1.40** | 1.62 |

In the last, repair took 3.4 times its wire time, and others' appends **2.05** times their usual p99. The simulated fleet was last run at `655fbfd`.

## The storm

[storm.toml](../workloads/storm.toml): 48 nodes in 24 racks on links of 500 Mbit/s. Three racks lose power, the
busiest node freezes, and 42 sessions of up to 512 MiB resume at that instant, with those of the dead hosts.

| seed | 831356 | 490280 | 112726 | worst | bound | |
|---|--:|--:|--:|--:|--:|---|
| violations | 0 | 0 | 0 | 0 | ≤ 0 | met |
| blocks lost within the tolerance | 0 | 0 | 0 | 0 | ≤ 0 | met |
| blocks degraded at the end | 0 | 0 | 0 | 0 | ≤ 0 | met |
| failed calls | 0 | 0 | 0 | 0 | ≤ 0 | met |
| critical blocks lost | 0 | 0 | 0 | 0 | ≤ 0 | met |
| resume p99 over wire time | 1.07 | 1.20 | **1.31** | **1.31** | ≤ 1.25 | **missed** in 1 |
| resume p50 over wire time | 1.46 | 1.56 | 1.54 | 1.56 | ≤ 1.6 | met |
| full state p99 over wire time | 0.95 | **1.26** | 1.23 | **1.26** | ≤ 1.25 | **missed** in 1 |
| bytes received per byte read | 1.014 | 1.015 | 1.019 | 1.019 | ≤ 1.08 | met |
| others' read p99, during over before | **1.35** | 1.12 | **1.20** | **1.35** | ≤ 1.2 | **missed** in 2, once by a hair |
| others' read p99, worst 5 s over before | **4.55** | 2.91 | **4.58** | **4.58** | ≤ 3 | **missed** in 2 |
| memory per byte | 1.307 | 1.307 | 1.309 | 1.309 | ≤ 1.36 | met |
| resume p99 / its wire time, ms | 2,312 / 2,169 | 1,993 / 1,656 | 2,049 / 1,563 | | | |
| full state p99 / its wire time, ms | 12,962 / 13,647 | 13,179 / 10,437 | 12,099 / 9,854 | | | |
| resumes, and those that count for the full state | 54, 32 | 54, 35 | 54, 35 | | | |
| read p99 before → during, ms | 81.8 → 110 | 91.3 → 102 | 99.1 → 119 | | | |
| append p99 before → during, ms | 106 → 158 | 183 → 144 | 137 → 132 | | | |
| repair / its wire time, s | 28.4 / 7.72 | 30.6 / 6.84 | 26.4 / 7.30 | | | |
| bulk blocks lost, beyond the tolerance | 400 | 89 | 229 | | | |
| the lab's own lag, p99, ms | 0.53 | 0.58 | 0.56 | | | |

The machine was quiet, so the misses are shardkeep's own; they were not traced in these runs. The wire time is a yardstick and no strict
floor: it counts neither headers nor everybody's first append, and it allows for others' traffic at its mean rate.
The bounds on resumes and on others' worst five seconds [pull against each other](windows.md).

**What the faults cost** (bound 1.15). Under the first two seeds, the same storm with no fault (`--quick`, 20 s) gave a resume p99 of
1.05 and 1.20 times the wire time, so with the faults that ratio is 1.02 and 1.01 times as large. The times themselves grow more, from 1,679
and 1,343 ms to 2,312 and 1,993, because the wire time grows too: the dead hosts' sessions resume as well, 54 in place of 42.
The third seed gave 1.14 with no fault, on the Xeon; across the two machines that makes **1.152**.
Runs differ by as much as the bound allows, so this is not settled. [With TLS](handshakes.md) the storm is somewhat slower.

### Against the version before

`24634cb` is from before [the shorter queues](windows.md#third-round-a-simulator-that-knows-slow-start) and
[the changes to a resume's first write](first-write.md). It ran just before each of the runs above, on the same machine and
seed, but cut short:

```sh
git worktree add ../before 24634cb && cd ../before
tools/lab run workloads/storm.toml --seed $seed --quick --set duration=37s
```

| seeds 831356, 490280, 112726 | `24634cb` | `b37a619` | worst | bound |
|---|---|---|---|--:|
| resume p99 over wire time | 1.22, 1.10, **1.27** | 1.07, 1.20, **1.31** | **1.27** → **1.31** | ≤ 1.25 |
| resume p50 over wire time | **1.61**, 1.48, 1.57 | 1.46, 1.56, 1.54 | **1.61** → 1.56 | ≤ 1.6 |
| full state p99 over wire time | 1.17, 1.14, 1.17 | 0.95, **1.26**, 1.23 | 1.17 → **1.26** | ≤ 1.25 |
| others' worst 5 s over before | **3.76**, 2.98, **6.59** | **4.55**, 2.91, **4.58** | **6.59** → **4.58** | ≤ 3 |
| resume p99, ms | 2,444, 1,827, 1,982 | 2,312, 1,993, 2,049 | | |
| its wire time, ms | 2,001, 1,656, 1,563 | 2,169, 1,656, 1,563 | | |
| full state p99, ms | 14,779, 11,944, 11,963 | 12,962, 13,179, 12,099 | | |
| its wire time, ms | 12,595, 10,437, 10,234 | 13,647, 10,437, 9,854 | | |
| the lab's own lag, p99, ms | 0.58, 0.56, 0.57 | 0.53, 0.58, 0.56 | | |

![The storm's four ratios in both versions, by seed, against their bounds](storm.png)

**These runs show no gain.** Each of the four ratios is better under one seed and worse under another, and the tail is 1.19 on average
against 1.20. The simulator had suggested 0.03, which three runs cannot show; the first write's changes are for faster links than these.
A seed does not fix which node is busiest or which sessions lose blocks, so the wire times can differ: compare the ratios.
The old version had no violation or failed call either.

### Against the baseline

The tag `baseline` is the first version that ran the storm. `tools/lab figures --seed $seed --baseline DIR`, with that tag checked out
in `DIR`, runs it for 40 s. It ran some minutes after the storms above, on another machine of the same kind.

| over wire time, seeds 831356, 490280, 112726 | `baseline` | `b37a619` |
|---|---|---|
| resume p99 | **1.61**, **1.36**, **1.37** | 1.07, 1.20, **1.31** |
| resume p50 | 1.54, 1.49, 1.50 | 1.46, 1.56, 1.54 |
| full state p99 | 1.23, 1.09, 1.23 | 0.95, **1.26**, 1.23 |

The tail is shorter under every seed, and the two ranges do not overlap, although the baseline has no repair to share the links with.
The median and the full state show no difference. The 4.1 in [the baseline's own record](baseline.md) came mostly from a busy machine.

## The late storm

[storm-late.toml](../workloads/storm-late.toml): a zone dies, etcd's leader freezes, a node crawls at 10 Mbit/s
for 30 s, and the storm comes into running repair.

| seed | 831356 | 490280 | 112726 | worst | bound | |
|---|--:|--:|--:|--:|--:|---|
| violations | 0 | 0 | 0 | 0 | ≤ 0 | met |
| blocks lost within the tolerance | 0 | 0 | 0 | 0 | ≤ 0 | met |
| blocks degraded at the end | 0 | 0 | 0 | 0 | ≤ 0 | met |
| failed calls | 0 | 0 | 0 | 0 | ≤ 0 | met |
| share of sessions whole | 1 | 1 | 1 | 1 | ≥ 1 | met |
| resume p99 over wire time | 1.19 | 1.24 | 1.24 | 1.24 | ≤ 1.4 | met |
| full state p99 over wire time | **2.18** | **3.20** | **2.60** | **3.20** | ≤ 1.3 | **missed** in 3 |
| others' read p99, during over before | **33.6** | **1.38** | **1.52** | **33.6** | ≤ 1.2 | **missed** in 3 |
| others' read p99, worst 5 s over before | **299** | **115** | **112** | **299** | ≤ 3 | **missed** in 3 |
| resume p50 over wire time | 1.93 | 1.79 | 1.89 | | | |
| resume p99 / its wire time, ms | 2,387 / 2,003 | 1,835 / 1,475 | 2,041 / 1,644 | | | |
| full state p99 / its wire time, ms | 30,852 / 14,183 | 32,815 / 10,251 | 30,008 / 11,560 | | | |
| the five slowest full states of 42, s | 31, 30, 16, 16, 15 | 33, 31, 31, 10, 10 | 30, 25, 14, 12, 11 | | | |
| read p99 before → during, ms | 88.1 → 2,960 | 96.3 → 133 | 96.4 → 147 | | | |
| append p99 before → during, ms | 182 → 203 | 159 → 229 | 131 → 306 | | | |
| repair / its wire time, s | 53.4 / 8.00 | 44.9 / 7.18 | 37.5 / 6.49 | | | |
| bulk blocks lost, beyond the tolerance | 0 | 0 | 0 | | | |
| the lab's own lag, p99, ms | 0.91 | 1.17 | 0.86 | | | |

Resumes are ready within their bound, and no call fails: [a crawling node says so](crawling.md).

But two or three sessions waited 25 to 33 s for their whole state, and in the worst five seconds others' read p99 was 11 to 26 s. Under the
first seed so many reads were held up that the p99 of the whole fault was 3 s.
That fits a limit of the code: a bulk block with two dead holders and the crawling one has no
parity left, so an eighth of its bytes must cross that link. [By our reckoning](crawling.md) such blocks overbook the link for
the whole 30 s on most seeds, and then no reader can meet the bounds on the full state and on others' reads.
It would take a narrower code, and more memory.

## Recorded sessions

[trace.toml](../workloads/trace.toml): 96 recorded agent sessions, and two racks fail.

| seed | 831356 | 490280 | 112726 | worst | bound | |
|---|--:|--:|--:|--:|--:|---|
| violations | 0 | 0 | 0 | 0 | ≤ 0 | met |
| blocks lost within the tolerance | 0 | 0 | 0 | 0 | ≤ 0 | met |
| blocks degraded at the end | 0 | 0 | 0 | 0 | ≤ 0 | met |
| failed calls | 0 | 0 | 0 | 0 | ≤ 0 | met |
| share of sessions whole | 1 | 1 | 1 | 1 | ≥ 1 | met |
| full state p99 over wire time | 1.19 | 1.19 | 1.15 | 1.19 | ≤ 1.4 | met |
| resume p99 / its wire time, ms | 998 / 209 | 282 / 214 | 675 / 215 | | | |
| resume p50 over wire time | 1.42 | 1.26 | 1.27 | | | |
| full state p99 / its wire time, ms | 6,894 / 5,795 | 6,739 / 5,662 | 6,910 / 5,998 | | | |
| repair / its wire time, s | 6.55 / 2.02 | 7.13 / 2.13 | 7.06 / 1.59 | | | |
| bulk blocks lost, beyond the tolerance | 0 | 0 | 0 | | | |
| the lab's own lag, p99, ms | 758 | 615 | 585 | | | |

The slowest resume has no bound here, but under two seeds it took 4.8 and 3.1 times its wire time. `8497e1f` had stayed within 1.5 times,
on three other seeds. In the simulator such resumes wait behind a neighbour's burst of writes, [with the old windows as with the new](windows.md#third-round-a-simulator-that-knows-slow-start).
On real processes old and new were not compared, so a regression is not ruled out.

The lag here is large, but is no sign of a busy machine: the late storm ran beside it with about a millisecond, and the
simulator, where nothing waits for a core, showed 890 ms under an earlier seed.

## Repair

[power.toml](../workloads/power.toml): three racks lose power under 144 working sessions.

| seed | 831356 | 490280 | 112726, on the Xeon | worst | bound | |
|---|--:|--:|--:|--:|--:|---|
| violations | 0 | 0 | 0 | 0 | ≤ 0 | met |
| blocks lost within the tolerance | 0 | 0 | 0 | 0 | ≤ 0 | met |
| blocks degraded at the end | 0 | 0 | 0 | 0 | ≤ 0 | met |
| failed calls | 0 | 0 | 0 | 0 | ≤ 0 | met |
| critical blocks lost | 0 | 0 | 0 | 0 | ≤ 0 | met |
| read p50 over wire time, before | 1.06 | 1.08 | 1.08 | 1.08 | ≤ 1.4 | met |
| others' read p99, during over before | **1.40** | **1.35** | **1.39** | **1.40** | ≤ 1.2 | **missed** in 3 |
| others' read p99, worst 5 s over before | 1.51 | 1.56 | 1.59 | 1.59 | ≤ 2 | met |
| others' append p99, during over before | **1.72** | **2.01** | **1.89** | **2.01** | ≤ 1.5 | **missed** in 3 |
| repair over wire time | 4.03 | 3.34 | 3.62 | 4.03 | ≤ 6 | met |
| repair starts after, s | 2.87 | 3.22 | 2.85 | 3.22 | ≤ 8 | met |
| slowest *lost* verdict, ms | 3,115 | 3,345 | 3,415 | 3,415 | ≤ 8,000 | met |
| resume p99 / its wire time, ms | 450 / 322 | 495 / 366 | 521 / 333 | | | |
| read p99 before → during, ms | 86.7 → 121 | 87.2 → 118 | 82.9 → 115 | | | |
| append p99 before → during, ms | 116 → 199 | 115 → 232 | 121 → 228 | | | |
| repair / its wire time, s | 10.5 / 2.61 | 9.04 / 2.71 | 10.1 / 2.79 | | | |
| bulk blocks lost, beyond the tolerance | 69 | 106 | 53 | | | |
| the lab's own lag, p99, ms | 0.52 | 0.53 | 1.9 | | | |

Other sessions do notice. In an earlier run that was examined, the reads of the first 250 ms set their p99: those meet the
dead holders while the displaced sessions resume, before repair has begun. [Simulated](repair-pacing.md), the
bound is missed even with repair paused.

The two flapping racks ran side by side at `92c0a66`, with seed 831356, on a 32-core Xeon that was busy with other work. A rack whose network
flaps cost 0.97 of its bytes in traffic (at most 1.2), and one whose power flaps was rebuilt 0.90 times (at most 1.1). Others' read p99 was 1.17 and
**1.204** times what it was before (at most 1.2); every other bound was met. [Earlier runs](repair-grace.md) have three seeds each.

## One bad node

[one-frozen.toml](../workloads/one-frozen.toml) and [one-crawling.toml](../workloads/one-crawling.toml), side by side, with
`tools/lab run --quick --seed N`, at `92c0a66` on that Xeon. The bound is 1.2. Sessions on the crawling host itself do not count while it crawls.

| p99, during over before; seeds 831356, 490280, 112726 | reads | appends |
|---|---|---|
| frozen | 1.06, 1.03, 0.99 | 0.87, 1.01, 0.86 |
| crawling at 10 Mbit/s | 1.12, 1.04, 0.97 | 1.10, **1.40**, 1.14 |

## Against Redis Cluster and Mooncake Store

Commit `8497e1f` on a shared 32-core Xeon, with `tools/lab compare --seeds 294028 625514 918011`, run a seed and a system at a time.
[The comparison](comparison-runs.md) has every system's own figures and settings. At its worst seed, shardkeep resumed in 260 ms, wrote
6.1 GiB/s for 3.03 CPU s/GiB, and read 16.3 GiB/s for 1.13.

| seed | 294028 | 625514 | 918011 | target | |
|---|--:|--:|--:|--:|---|
| slowest resume over best peer's | 0.25 | 0.06 | 0.32 | ≤ 0.5 | met |
| write CPU over Redis's | 0.49 | 0.48 | 0.46 | ≤ 0.5 | met |
| read CPU over Redis's | 1.03 | 1.10 | 0.87 | ≤ 1 | **missed** in 2 |
| write rate over Redis's | 3.43 | 3.09 | 3.27 | ≥ 2 | met |
| read rate over its primaries' | 1.39 | 1.48 | 1.72 | ≥ 1 | met |
| memory per byte | 1.29 | 1.29 | 1.29 | ≤ 1.32 | met |
| one client's Gbit/s | 35.03 | 36.55 | 31.01 | ≥ 25 | met |
| one client's cores | 3.27 | 3.20 | 3.01 | ≤ 4 | met |
| idle node, % of a core | 0.50 | 0.40 | 0.60 | ≤ 1 | met |

The release, on the same machine when it was busy, [missed both CPU targets and both rates](comparison-runs.md#the-release-on-a-busy-machine-misses-four).
These also depend on the processor. **On an idle 32-core EPYC three are missed**: writes cost 0.62 to 0.67 of Redis's CPU, reads 1.19 to
1.22, and one client reads its 8 GiB at 22 Gbit/s ([up from 17](stream-threads.md)).

## Why it is built so

[Pieces against whole fragments](reading.md), [a window for each class](windows.md),
[the code's width](code-width.md), [threads for a stream](stream-threads.md) and
[zero-copy sends](zero-copy.md). [scaling-runs.md](scaling-runs.md) has real machines and larger fleets.
