# The whole fleet on real processes

**4,000 nodes on 200 machines [ran clean](#200-machines-again) through three lost racks, a storm, a flapping rack and two throttled machines.** The storm's p99 was 2.1 s, and
repair took 45 s. In the first run at that size it was 4.7 s, and two overloaded machines collapsed. No read returned wrong bytes in any run.

All figures are measured, with TLS and `tools/lab follow --inject`, on virtual machines of four cores. Traffic goes through a tunnel in user space,
so a round trip takes about 2 ms, bare TCP gives about 230 MB/s, and a message costs roughly 0.4 ms of processor time. Speeds vary between machines
by up to a factor of two. Each row is one run, and every run is listed.

## 25 machines

Each machine has one node. No run had a violation or a failed call. Ratios of resumes are to bare TCP, and those of reads to their p99 before the
fault. With [the smoothed window](../decisions/flow/flow-control.md#the-law-for-the-window), a whole state missed the aim of 1.3 on mostly idle machines:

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

The last four rows showed that the window was the limit, which led to [the rule for jitter](../decisions/flow/flow-control.md#jitter). The final code is the change
of `d9403fc`, on `5a0e2e7`:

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

**A whole state meets the aim at the median, and misses it at the p99 on two seeds of three.** One power event of three missed the aims of 1.3 and 2,
perhaps because a machine lost half a core to its hypervisor.

When 10 ms of delay appeared under running clients, the smoothed window's reads took 569 ms at the median for 2.5 s, and were back at a new client's
35 ms after about 5 s. The final code's took 41 ms, and were back at 29 after 3.6 s. A loss of 1% did little to either.

## 20 machines

Each is a rack of 20 nodes, with 300 sessions of 8 MiB. Losing one rack of 20 gives each machine as many resumes as the target does, and 3.5 times
its repair (`--set event.0.racks=1 --set group.storm.sessions=1000 --set group.working.sessions=59000`). Losing three gives it three times the resumes
and twelve times the repair. No run of the first series was clean:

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

\* That commit's change, on `6d56f5d`. The wrong *lost* answers have [their own entry](../decisions/verdicts/lost-verdicts.md), and so has [the dialling of dead
nodes](../decisions/network/connections.md). Simulated at `43f5819`, with a core for each process, scale/fleet.toml had no failed call.

**etcd 3.4.23 crashes** on a nil logger when a read times out for want of a leader, unless it is started with `--logger=zap`.

**Placement fed itself.** An agreement that one of 15 nodes answered late started over, with some 35 probes, and callers asked further gateways meanwhile.
In run 4, one machine had 26,871 failed rounds for 7,371 placements. A gateway now places two extents at once, reads the manifest again for a request that has
waited, and gives the agreement three times as long as its search took. In run 6, somewhat earlier in the run, it had 22 for 1,175. Keeping the slots that
did agree would waste less, but was not built, since two nodes could then hold the same slot.

The second series had no violation:

| run | code | racks lost | resume p50, p99, s | others' read p99 before, during, ms | repair ended, s | failed calls | outcome |
|--:|---|---|---|---|--:|--:|---|
| 1 | `c1c690a`, with `321424e` to `956a06f` | 1 | 3.4, 10.1 | 15, 1,210 | | 0 | Too short for repair, the last look and the read-back. The cores stayed full |
| 2 | `e9470a4`, with `321424e` to `a72e2a8` | 1 | 1.8, 2.6 | 17, 441 | 100 | 0 | **Clean** |
| 3 | The same, with pieces of at least 64 KiB | 1 | 1.8, 2.6 | 31, 374 | | 0 | Run 15 s shorter, and 4 blocks were still degraded |
| 4 | `db29e18` | 1, and then one flaps | 1.9, 2.7 | 19, 639 | | 0 | **Clean** |
| 5 | `db29e18` | | | | | | Void: it was started after its own start time |
| 6 | `0be0a3d` | 3 | 9.5, 13.2 | 21, over 20,000 | 127 | 149 | Nothing was left degraded |

No run had a violation. Clean means also that no call failed, no block was left degraded, and every block was read back. Run 2 differs from run 1 in
[the window's law](../decisions/flow/flow-control.md) and in that [a roll keeps the surviving holders](../decisions/repair/placement.md#after-a-failure-the-survivors-stay), and the runs do not say how much each
gave. The larger pieces of run 3 saved a third of the messages and nothing in resumes, and were not kept.

In run 6, three racks took bulk blocks from 13% of the sessions. Of the failed calls, 146 were reads of such blocks and 3 were streams of such sessions. They timed out because
[an overloaded cluster gives no verdict](../decisions/verdicts/lost-verdicts.md#how-long-a-verdict-was-withheld). Runs 2 and 4 are nearer to the target's load on each machine, and were taken as the go-ahead.

## 200 machines

There was one run, of `a8bc629` and scale/fleet-flap.toml, with 4,000 nodes and 60,000 sessions. The seven machines with etcd's members had eight cores. At 20 s three
racks lost power, a node froze and 4,002 sessions resumed. From 85 s a fourth rack flapped. **It was not clean, because two more machines collapsed.**

| | aim | measured | |
|---|---|---|---|
| cold start | settles by itself | 16 s, against 9 to 14 s on 20 racks | met |
| repair of the three racks | 60 s | 99.9% of its bytes after 45 s, and its last write to etcd before 55 s | met |
| sessions with a lost block | at most 60 | 24, all bulk, among the 59,400 that were inspected | met, as far as seen |
| resume p99 | 1.5 times that on 20 racks | 4.7 s, which is 1.8 times run 4. The median was 2.9 s | missed |
| others' read p99 | 1.3 times the usual | 765 ms in the minute after the fault, against 71 ms, when one machine had already collapsed | missed |
| failed calls | 0 | about 7,000 on the two machines, and 22 streams elsewhere in the read-back | missed |
| violations | 0 | 373, which are all explained below | missed |
| connections of a node | bounded | 1,198 on average and at most 1,710, against 1,104 and 1,522 on 20 racks | met |

No read returned wrong bytes, Porcupine found a legal order for every session, and no critical block was lost. One block was degraded at the end. The
307 sessions of the flapping rack resumed in 0.29 s at the median. The read-back ran out of time with about 89% of the blocks read.

**The machines were short of processor time.** They used 1.4 to 1.8 cores before the fault and 3.2 to 3.6 for the 30 s after it, when up to half a core more was stolen
by their hosts. A cold resume opens some 50 connections, and each machine made 20 at once. Repair yields to requests within a node, but not to the other 19 nodes of
its machine. Others' reads were back at their usual p99 55 s after the fault. So these ratios say little about a cluster in which each node has a machine. etcd
took 3,500 writes a second at its peak, on two cores of a member.

### The collapse

Machine 73 fell behind at 2 s, before any fault, and machine 33 at 109 s, after its host had taken half of its cores for several seconds. What began it on 73 is not known.
On both, retransmissions rose first, to thousands a second. Then connections timed out, and the processes opened up to 13,000 sockets a second, which
filled the tunnel. Neither machine recovered in the minutes that remained. No other machine followed them. Pacing the dials did not cure that, but [the rules on lateness](../decisions/flow/lateness.md) did.

So four racks were out at 20 s, and later five. The checker knew of three. It reported 183 blocks of 20 sessions as lost within the tolerance, and 190 as in too few racks.
Each of those blocks had a slot on machine 73. With the two machines added to the fault log as cut off, the same check of those sessions finds no violation. Repair had kept
their nodes in the manifests, and the ledgers show 226 of the 227 fragments in question still in their arenas. Four more sessions lost blocks to the three planned racks, where
[five are expected](../../docs/operating/sizing.md#the-chance-of-loss).

### The 22 streams

They had nothing to do with the faults. **Each waited for 30 s behind another stream of its own process.** A process fetches blocks of equal priority
in the order in which they were asked for, a stream asks for 64 MiB ahead, and with the cores full a process got only about 1.1 MB/s.

The order was left as it is. Taking turns among streams would avoid this timeout, but in a storm every session would then finish as late as the last, and that was not measured.
Stopping the clock in the queue would let a call outlast its timeout. [The limits](../../docs/limits.md#performance) now name the case. The error's message still blames the session's nodes.

## 20 machines again

**With one rack lost, resumes take at most half as long as with `c66b8df`. With three lost, 16 calls timed out in the first series, and none in the second.** The first series' runs alternated on the same 20
machines of four cores, after [the rules on lateness](../decisions/flow/lateness.md) had come in. They are fleet-flap.toml cut short: the fault comes at 10 s, and no rack flaps. In the
runs marked "capped", one machine's link had 5 Mbit/s for 10 s, from about 50 s on.

| code | racks lost, seed | load, s | resume p50, p99, s | failed calls | outcome |
|---|---|--:|---|--:|---|
| `ee8de9b`* | 1, 11, capped | 70 | 1.1, 1.7 | 0 | The capped machine was timely after 4 s. No violation, and all was read back. 8,997 blocks were degraded 75 s after the fault, while repair was still running |
| `c66b8df` | 1, 11, capped | 70 | 2.5, 4.5 | 0 | A fifth of the capped machine's calls were timely when the load ended, 10 s after the cap |
| `fa6dabe` | 3, 11 | | | | Void: the run before it had not ended. Nodes of both crashed, which showed [a bug](../bugs/testing/bugs.md) that `d3b32aa` fixes |
| `fa6dabe` | 1, 12 | 25 | 1.3, 2.0 | 0 | Others' read p99 went from 69 to 549 ms in the worst 5 s |
| `c66b8df` | 1, 12 | 25 | 2.7, 4.5 | 0 | 77 calls were open when it was stopped |
| `fa6dabe` | 3, 11 | 75 | 4.6, 6.5 | **16** | No violation. Others' read p99 was 7.8 s in the worst 5 s. 32 blocks were degraded 100 s after the fault, and the read-back ran out of time, with 10 calls open |
| `fa6dabe` | 1, 13 | 75 | 1.2, 1.8 | 0 | No violation, and nothing degraded. Repair ended after 103 s. Others' read p99 went from 115 to 256 ms. The read-back ran out of time, with 159 calls open |

\* With the changes of `f75e5e3` and `fa6dabe`. The runs of `c66b8df` and the one of 25 s had no last inspection or read-back, so the checker has not judged them.

Half of the 16 were reads of blocks that other calls reported as lost, and the unfinished read-back leaves the rest unexplained. Repair after one rack
is slow only because it waits out [its grace](../decisions/repair/repair-grace.md), which we first mistook for yielding.

The second series had the fault at 15 s, and arenas of 384 MiB. No run had a violation. Those marked † ended without the last inspection and read-back. `6b136e1` and `21ea03b` stand for
those changes on a slightly earlier base, with counters of requests added.

| code | racks lost, seed | resume p50, p99, s | others' read p99, worst 5 s, ms | failed calls | outcome |
|---|---|---|--:|--:|---|
| `16ac4a5` | 1, 22, capped | 0.78, 1.5 | 322 in the storm | 0 | **Clean** |
| `c66b8df`† | 1, 22 | 2.0, 3.0 | 1,022 | 0 | |
| `21ea03b`† | 1, 24 | 0.74, 1.1 | 293 | 0 | |
| `c66b8df`† | 1, 24 | 2.0, 2.8 | 1,016 | 0 | |
| `21ea03b`† | 1, 25 | 0.81, 1.4 | 378 | 0 | The old code's run with this seed was void, because it began before this one had ended |
| `32025e5` | 1, 25, and then another flaps | 0.70, 1.0 | 505 | 0 | **Clean** |
| `16ac4a5` | 3, 21 | 2.2, 2.6 | 1,682 | 0 | **Clean**, with repair over after 75 s. A verdict of *lost* took up to 25 s, which led to [a bound](../decisions/verdicts/lost-verdicts.md#how-long-a-verdict-was-withheld) |
| `6b136e1`†, `21ea03b`† | 3, 23 | 1.9, 2.3 and 1.9, 2.4 | 1,204 and 1,305 | 0 | Verdicts took up to 16 and 19 s |
| `c66b8df`† | 3, 23 | 6.5, 10.6 | failed | **37** | |
| `b45c792` | 3, 26, other machines | 2.2, 5.9 | 2,506 | 0 | A verdict took 28 s. 16,991 blocks were degraded after 85 s, and the read-back ran out of time with 134 calls open |

In the last run one machine's host took up to half of its cores. It had fallen behind in the preload, so it was the emptiest, and **was given twice its share of the repair**, which it was
still working off. Placement knows how full a node is, but not how slow.

## 200 machines again

There were two runs of scale/fleet-flap.toml, with arenas of 384 MiB. Late in each, two machines' links had 5 Mbit/s for 10 s.

| | aim | `32025e5`, seed 2701 | `3ce378c`, seed 2702 |
|---|---|---|---|
| violations | 0 | 152, explained below | **0** |
| failed calls, of 1.36 million, and blocks degraded at the end | 0 | 0 | **0** |
| sessions that lost bulk blocks, with everything read back | at most 60 | 13 | 6 |
| the capped machines were timely again after | 15 s | 4 s | 5 s |
| repair of the three racks | 60 s | 48 s | 45 s |
| resume p50, p99 | p99 at most 1.5 times that on 20 racks | 1.06 s, 2.30 s | 1.07 s, 2.14 s |
| the same bytes over bare TCP, p50, p99 | | 0.43 s, 1.11 s | 0.44 s, 1.63 s |
| others' read p99 in the 15 s before the fault | | 70 ms | 55 ms |
| in the storm's 4 s | | 355 ms | 356 ms |
| from then until repair ended, and in its first 5 s | twice the usual | 88 ms, 124 ms | 59 ms, 81 ms |
| connections of a node, mean | | 1,079 | 1,025 |

The report's own figure for before the fault is about twice as high, because it includes the load's first seconds. Its end of repair is at 240 s, because it counts the flapping rack and the balancing after it.

**The resume p99 misses its aim,** at 1.4 to 2.2 times the 1.0 to 1.5 s of the second series. Two things explain that, and neither is the cluster's size:

- On 20 racks most resumes are of the lost rack's sessions, which read only their critical blocks, whereas on 200 most read everything. With the same mix and as many bytes on each machine, but
  a third of the sessions, 20 other machines gave p99s of 2.0, 2.2 and 1.7 s, and medians of 0.6 to 0.8 s (`110d9de`, seeds 31 to 33).
- The tail is the machines whose hosts were overloaded by the run itself. The four slowest lost 1.0 to 1.9 of their four cores during the storm, and a machine's median correlates with that loss at 0.64.

**The 152 violations were the lab's.** Its recorder of etcd began after the nodes, which had compacted the history by then, so it recorded nothing, and the checker could excuse no loss. The ledgers show that each of
those blocks had three of its ten fragments in the three racks. That 13 sessions were hit where 5.5 are expected was chance: among the 20,000 triples of racks that we drew from the same placement, 0.4% do as badly.
The recorder now starts with etcd.

**One node works harder than the rest.** The first by name surveys the cluster for every node that is not yet ready. It kept about 4,500 connections, and made up to 1,200 handshakes a second while the flapping rack was
being filled again. That stopped by itself, about 45 s after the rack's last return. etcd peaked at 3,700 writes a second, on 2.3 cores of a member.
