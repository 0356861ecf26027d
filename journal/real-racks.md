# The new data path on 25 machines, and 20 racks of 20 nodes

All figures are measured, with TLS, on virtual machines whose traffic goes through a tunnel in user space. A round trip takes about
2 ms, and bare TCP gives a machine about 230 MB/s. Speeds vary between machines by up to a factor of two. Every run is listed, and each row is one run.
The workloads are in `workloads/scale`, and were played with `tools/lab follow --inject`.

## 25 machines of four cores, with the present window

These runs came last, after [the law for the window](window-law.md) had been replaced. The final code is the change of `d9403fc`, on `5a0e2e7`.
No run in this table had a violation or a failed call. Ratios of resumes are to bare TCP, and those of reads to their p99 before the fault.

| workload, seed | code | whole state p50, p99 | others' read p99: during, worst 5 s | repair ended, s |
|---|---|---|---|--:|
| storm, 201 | final | 1.14, 1.24 | 1.01, 2.8 | 23 |
| storm, 202 | final | 1.15, **1.44** | 0.95, 5.1 | 24 |
| storm, 203 | final | 1.22, **1.40** | 1.19, 2.4 | 23 |
| power, 301 | final | | 0.92, 1.18 | 14 |
| power, 302 | final | | 1.18, 1.47 | 15 |
| power, 303 | final | | **1.37, 2.40** | 14 |
| storm, 101 | first rule | **1.42, 1.45** | 1.08, 1.6 | not within 37 |
| storm, 102 | first rule | **1.43**, 1.14 | 0.84, 1.8 | 25 |
| storm, 103 | first rule | 1.12, 1.17 | 0.95, 1.6 | 29 |

**A whole state meets the aim of 1.3 at the median, and misses it at the p99 on two seeds of three.** That p99 is the slowest of 12 or 13 resumes.
The other two or three had lost bulk blocks, and the lab counts them apart. They took 4.9 to 5.8 s, of which most is the wait for the paused node before a block is called lost.
The 5.1 of seed 202 comes from two reads on one machine, at the instant when the paused node returned.

**One power event of three missed the aims of 1.3 and 2.** Its p99 rose from 17 to 23 ms over the repair. Its worst 5 s came after repair had ended, and half
of the slow reads then were on a machine that lost half a core to its hypervisor. That may be the cause, but it was not proved. Against the settled cluster, the 1.37 is 0.79.

In conditions.toml (final, seed 401), 10 ms were added to all that each machine sends at 14.4 s, and replaced by 1% of loss at 44.4 s:

| read p50 / p99, ms | 5 to 14 s | 15 to 18 | 18 to 20 | 20 to 25 | 25 to 30 | 45 to 50 | 50 to 55 | 55 to 65 |
|---|---|---|---|---|---|---|---|---|
| old clients | 8.2 / 18 | 41 / 123 | 29 / 55 | 29 / 56 | 29 / 51 | 9.7 / 31 | 9.9 / 32 | 9.8 / 28 |
| clients that started at 20 s or 50 s | | | | 29 / 147 | 28 / 50 | 10.2 / 31 | 9.8 / 28 | 9.2 / 28 |

Old clients are within the aim of 1.2 after 3.6 s of delay, and at once under loss. Their worst second had 49 / 177 ms.

### Why streams were slow, and the rule for jitter

The new law alone still missed the aim. A trace of every piece showed an empty path of 1.2 ms, on which a piece waited 1.9 ms on average while the link had room.
The law allowed for one round trip of jitter, so the window stopped at 1 MiB. One run without faults tried a variant in each of ten waves of 15 resumes.
Bare TCP's median was 780 ms, and sessions grew by a tenth from the first wave to the last.

| A flow keeps queued | Median time of a stream, ms |
|---|--:|
| one round trip, as before (first and last wave) | 1,042; 1,209 |
| 2, 4 or 8 ms | 1,096; 766; 707 |
| 2, 3 or 4 times the measured jitter | 1,170; 977; 859 |
| 4 ms, with 8 pieces in a window; as before, with 4 pieces | 1,086; 1,738 |

Two storms were cut short to 6 s, with a pause of 5 s, and ended with calls unfinished. The median whole state was 2.05 without a rule, and 1.00 with eight times the jitter.
Their p99 were 6.3 and 3.8, because streams waited for the paused node.

A larger constant would lengthen the queue on every network, so a flow now measures jitter. But flows' own bursts look like jitter, most of all on slow links.
These variants were throw-away builds, and the figures are simulated means of six seeds, or of twelve where a second figure follows.

| Others' worst 5 s | storm | storm-shallow |
|---|--:|--:|
| No rule | 2.40; 2.44 | 1.51; 1.52 |
| The first rule: all flows keep eight times the jitter queued | 2.86 | 1.93 |
| That, less the time of one piece | 3.06 | 1.87 |
| The first rule, for streams only | 2.87 | 1.91 |
| The first rule, limited by the shortest round trip that the peer ever had | 2.86 | 1.67 |
| **For streams only, less the time of one piece** | 2.48; 2.53 | 1.76; 1.63 |

The last won. It may still cost others 4 to 7% in those two, since a standing queue can make a short path seem long. Resumes did not change, nor did storm-kv, storm-far and storm-fast.
Taking the least wait of each round trip, in place of any allowance, raised the worst 5 s to between 3 and 27. Judging a path by the nearest holder would fail wherever a client shares a machine with a node.

## 25 machines of four cores, with the first window

None of these runs had a violation or a failed call. Ratios of resumes are to bare TCP, and those of reads to their p99 before the fault.

| workload, seed | commit | whole state p50, p99 | others' read p99: during, worst 5 s | repair ended, s |
|---|---|---|---|--:|
| power, 1 | `0c0bf7b` | | 1.11, 1.40 | 16 |
| power, 2 | `0c0bf7b` | | 1.01, 1.44 | 17 |
| power, 3 | `0c0bf7b` | | 0.65, 1.06 | 15 |
| storm, 1 | `0c0bf7b` | 2.9 s, 4.3 s (bare TCP was not run) | 0.92, 2.7 | 25 |
| storm, 2 | `0c0bf7b` | **2.4, 3.4** | 1.07, 1.5 | 23 |
| storm, 3 | `0c0bf7b` | **2.3, 4.5** | 1.18, 2.1 | 27 |
| storm, 2 | `535eb8e` | **2.4, 1.8** | 1.22, 4.0 | not within 25 |
| storm, 3 | `535eb8e` | **2.7, 5.2** | 0.89, 1.9 | 25 |
| storm, 3, with `kPieceTime` 1 ms | `0c0bf7b` | 1.6, 2.9 | 0.92, 1.6 | 23 |
| storm, 2, with that and `kQueuedBytes` 1 MiB | `0c0bf7b` | 1.3, 1.3 | 1.28, 1.8 | 25 |
| storm, 3, with `kQueuedBytes` 512 KiB | `535eb8e` | 1.7, 1.6 | 1.45, 1.8 | 25 |
| storm, 2, with `kQueuedBytes` 1 MiB | `535eb8e` | 1.2, 2.6 | 0.92, 5.7 | 22 |

When three machines go silent, others' reads stay within the aims of 1.3 and 2. **A whole state misses the aim of 1.3.** The machines were
60 to 75% idle, and a stream moved 120 MB/s in frames of 20 to 28 KiB. So the window is the limit, probably because it takes the tunnel's
jitter for its own queue. The last four rows were throw-away builds that support this. A p99 of ten to fifteen resumes is their slowest.

In conditions.toml (`0c0bf7b`, seed 1), 10 ms were added to all that each machine sends at 14.4 s, and replaced by 1% of loss at 44.4 s:

| read p50 / p99, ms | 10 to 12.5 s | 15 to 17.5 | 17.5 to 20 | 20 to 22.5 | 25 to 27.5 | 47.5 to 50 | 52.5 to 55 |
|---|---|---|---|---|---|---|---|
| old clients | 18 / 53 | **569 / 1,501** | 49 / 204 | 34 / 90 | 33 / 86 | 17 / 105 | 20 / 76 |
| clients that started at 20 s or 50 s | | | | 61 / 244 | 35 / 84 | | 22 / 91 |

Old clients are as quick as new ones about 5 s after the delay came, but for 3 s their reads take 17 times as long. Loss does little.

## 20 machines, each a rack of 20 nodes

**No run was clean, so 200 machines were not tried.** Losing three racks of 20 is much harder than the target: it damages nearly every
session, and each machine takes 69 cold resumes, where it would take 20 among 200. So some runs lost one rack, with a storm of 100, before the flapping
(`--set event.0.racks=1 --set group.storm.sessions=1000 --set group.working.sessions=59000`). Four cores were half used before any fault.

| run | cores | commit | racks lost | resume p50, p99, s | failed calls | wrongly *lost* under load | outcome |
|--:|--:|---|--:|---|--:|--:|---|
| 1 | 4 | `0c0bf7b` | | | | | 6,000 creates at once timed out. The lab now preloads one session at a time in each process |
| 2 | 4 | `0c0bf7b` | 3 | 15.7, failed | 3,136 | 0 | etcd starved and lost its leader, and two members crashed |
| 3 | 4 | `0c0bf7b` | 3 | | | | With flapping. Stopped when etcd had lost its leader likewise |
| 4 | 4 | `535eb8e` | 3 | 23.6, failed | 6,403 | 13 | etcd now had priority. The cores stayed full after the load had ended |
| 5 | 4 | `535eb8e` | 1 | 4.1, 15.9 | 688 | 6 | The cores stayed full |
| 6 | 4 | `2ae55e9`* | 3 | 18.8, 29.6 | 101 | 64 | Repair did not end |
| 7 | 4 | `2ae55e9`* | 1 | 4.2, 9.5 | 122 | 1 | Repair did not end |
| 8 | 8 | `2ae55e9`* | 3 | 3.6, 9.4 | 0 | 1 | 447 blocks were still degraded after 85 s. Others' read p99 was 7.4 times the usual |
| 9 | 8 | `2ae55e9`* | 1 | 1.0, 1.8 | 0 | 0 | No violation, and all repaired. Others' read p99 was 18 times the usual |

\* That commit's change, on `6d56f5d`. Failed calls leave out those that were unfinished when a run ended. No read-back finished in its time. No read returned wrong bytes.
In every run the cold start settled by itself, in 7 to 15 s. Where they were counted, nodes held 1,300 to 1,600 connections on average, and at most 2,000.

**etcd 3.4.23 crashes** on a nil logger when a read times out for want of a leader, unless it is started with `--logger=zap`.

**Placement fed itself.** An agreement that one of 15 nodes answered late started over, with some 35 probes, and callers asked further gateways meanwhile.
In run 4, one machine had 26,871 failed rounds for 7,371 placements. A gateway now places two extents at once, reads the manifest again for a request that has
waited, and gives the agreement three times as long as its search took. In run 6, somewhat earlier in the run, it had 22 for 1,175. Keeping the slots that
did agree would waste less, but was not built, since two nodes could then hold the same slot.

Runs 4 to 7 had further violations that came from the lab. Machines that were late read back after the others had stopped, which is mended. And the checker
counted blocks as misplaced when it had not seen a failed holder in a manifest, or when a holder was `incoming`: on real machines it sees only the
first and the last manifest. In the four cases that were traced, the ledger had all ten fragments written. The checker has since learned every holder from etcd's changes.

## What is left

- The wrong *lost* answers have since been traced and mended ([lost-verdicts](lost-verdicts.md)).
- Repair and its manifests take all the processor that there is, and others' reads pay for it. The windows see queues, and not busy cores.
- Processes kept dialling dead nodes, with up to eight sockets for each attempt: 1,400 new sockets a second on each machine ([connections](connections.md)).
- [Later runs](real-fleet.md) were clean on 20 racks, and went on to 200 machines. Simulated at `43f5819` (seed 2, links of 1 Gbit/s and uplinks of 2),
  scale/fleet.toml has no failed call, a resume p99 of 0.43 s, others' reads at 1.23 times, and repair ends after 24.8 s. The simulator gives each process a core.
