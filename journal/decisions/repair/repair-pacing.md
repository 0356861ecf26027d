# Pacing repair: a window, a fixed rate, or nothing

**Repair is paced by a window that yields to other traffic.** A fixed rate suits only one network, and no setting met
all three bounds.

After three racks fail, repair should end within 6 times its wire time, and leave the other sessions' read
p99 within 1.2 times, and their append p99 within 1.5 times, what it was.

The table is **simulated**: `tools/lab run workloads/power.toml --sim --seed N`, for seeds 1 to 3, lowest and
highest. The window's rows differ in the `yields_at` of `kBackground` in `core/flow/throttle.cc`; its
floor was 2 KiB.

| `--before='repair ...'` | repair over wire | read p99 | append p99 |
|---|---|---|---|
| `--pause` (the first 16 s) | | 1.20 to 1.34 | 1.39 to 1.67 |
| `--pacing off`: no window, no priorities | 3.6 to 4.0 | 1.55 to 1.59 | 1.68 to 2.44 |
| `--pacing off --cap 30MB` | 3.6 to 3.9 | 1.45 to 1.53 | 1.64 to 2.44 |
| `--pacing off --cap 12MB` | 7.5 to 9.1 | 1.28 to 1.36 | 1.46 to 1.65 |
| `--pacing off --cap 5MB` | 15 to 21 | 1.17 to 1.28 | 1.33 to 1.46 |
| window, yields at 2 ms | 4.8 to 5.4 | 1.32 to 1.37 | 1.62 to 1.97 |
| window, yields at 1.25 ms | 6.0 to 7.2 | 1.29 to 1.34 | 1.42 to 1.69 |
| window, yields at 0.75 ms | 9.1 to 11.4 | 1.23 to 1.33 | 1.40 to 1.64 |

The default was then 0.75 ms with a floor of 8 KiB, which came later: 5.4 times the wire time, reads at 1.33 and
appends at 1.53 (simulated, means of seeds 1 to 4). [journal/runs/performance-runs.md](../../runs/performance-runs.md) has it measured.

**No row meets all three bounds, and neither does doing nothing.** With repair paused the p99 is already at
or over the bound. Two things cause that. The first reads after the failure wait for a hedge. And the
sessions of six hosts move in with others: long after repair has ended, the read p99 is still 1.05 to 1.2
times what it was. A slow repair looks better than a paused one only because it spreads the same few slow
reads over a longer time.

What is repair's own is the distance from the first row: about 0.3 with no pacing, 0.1 with the 2 ms window,
and under 0.05 with the 0.75 ms one.

**A fixed rate** of the right size is nearly as good here: at the same read p99 the window is about a fifth
quicker (1.25 ms against 12 MB/s). We had expected more. But the right size depends on the links and on the
load, and a fixed rate does not give way to a storm of resumes. So the window is the default, and the cap is
there for operators, on top of it.

**With pacing off** repair is gentler than a naive one would be: a steward has only twelve orders out for a
session, and each read still has a window of its own.

**On a starved machine** it is too gentle. One run of power.toml (seed 1, 55 s, the
0.75 ms window) shared its 32 cores with a load average of 140 to 200, and reads took seconds before anything had
failed. It had no violation, lost no critical block and ended with none degraded. But repair took every delay
for a queue and moved almost nothing until the load ended, even for blocks with no margin. Those now get 1 MB/s at each node, whatever
the delay. That has a unit test, and has not been tried on a starved machine.

**A window sees queues, not busy cores.** On machines with one core and fast links, repair at 1.3 GB/s took
others' read p99 from 15 ms to over 200 ms (25 virtual machines, an earlier form of the window). The cap is
the remedy there. The window now grows no further than 384 KiB, which at their 2 ms is about 200 MB/s a node (reasoned).

## Once the work was shared evenly

[Choosing the reader late](repair.md#who-reads-the-block) gave time to spend on gentleness, but there is little to buy.
Simulated power.toml at `bf952d3`, 60 s, means of seeds 1 to 12 with the worst in brackets:

| yields at, floor | repair over wire | read p99 | append p99 |
|---|---|---|---|
| **0.6 ms, 8 KiB** | 4.6 (5.6) | 1.35 (1.46) | 1.9 (2.8) |
| 0.6 ms, 4 KiB | 5.6 (6.9) | 1.33 (1.42) | 1.7 (2.7) |
| 0.4 ms, 8 KiB | 5.9 (7.4) | 1.31 (1.41) | 1.7 (2.7) |
| 0.3 ms, 8 KiB | 7.2 (8.7) | 1.28 (1.37) | 1.6 (2.2) |
| paused (the first 16 s) | | 1.23 (1.38) | 1.7 (2.7) |

Only the first row keeps repair's own bound on every seed, and none keeps the other two. On real processes the reads'
p99 is mostly set before repair begins: in one run that was looked into, some 15 of the reads that were due within
250 ms of the failure took 130 to 280 ms, while the displaced sessions resumed. A quicker repair makes them a
larger share of *during*.

## On busy machines

[A soak](../../runs/campaigns.md#soaks) showed that blocks with a margin of one cannot wait for a quiet machine either. Delay alone
reproduces it. Simulated: 20 nodes on idle links, of which one loses 26 MB of fragments, while each host adds up to so much to every
packet (`extra_delay`). The times are until 95% is rebuilt, one run each; without delay it takes 1 s. The last column is
the mean `read_during` of `tools/lab run workloads/storm.toml --sim`, seeds 1 to 24.

| least rate of a node, for blocks with a margin | 10 ms | 30 ms | 100 ms | others' read p99 in a storm |
|---|---|---|---|---|
| none | 62 s | 213 s | 548 s | 1.196 |
| 0.25 MB/s | 62 s | 76 s | 359 s | |
| 0.5 MB/s | 45 s | 40 s | 253 s | |
| 1 MB/s | 20 s | 22 s | 52 s | 1.222 |
| **1 MB/s while pieces take over 50 ms** | 62 s | 23 s | 52 s | 1.199 |

A storm's queues are mostly shorter than 50 ms, so there repair yields as before. Drains and balancing always do. The price is paid by a node
whose own link is slower than about 10 Mbit: repair can fill it. None of this has been measured on real processes.

## With weighted flows

Under [the present law](../flow/flow-control.md), repair is a flow of weight 1/8, and its work on a node is idle work. It may take 1.2 times as
long as in [0.1.0](../testing/lab.md), which is 4.2 times the wire time in `power.toml` and 8.5 in `power-fast.toml`.

On fast links the nodes' threads were the limit. **Measured** on real processes and an idle machine, with one shortened run of
`power-fast.toml` for each line. The first line is from just before the law's last change.

| Repair's pieces | Most of the thread | Repair / wire | Frames that nodes received | Reads late in repair, p50 and p99, ms (usually 3 and 7) |
|---|--:|--:|--:|--:|
| A sixteenth of the window, mostly 16 KiB | 50% | 13.9 | 1.9 million | 4.2, 12.4 |
| What it moves in 1 ms | 50% | 10.1 | 0.64 million | 4.3, 11.9 |
| At least 64 KiB | 75% | 7.4 | 0.73 million | 4.7, 17.2 |
| **What it moves in 0.5 ms** | **75%** | 6.2 | 0.65 million | 4.7, 14.5 |
| A sixteenth of the window | all | 6.9 | 0.79 million | 4.8, 13.4 |
| What it moves in 1 ms | all | 5.9 | 0.57 million | 4.3, 12.2 |

So the limit of a half cost much time and bought little. We kept a limit for hosts on which the node shares its core, which these runs
cannot show. Larger pieces slow repair where the link is the limit, because a piece's own time on the link looks like a queue: in
the simulated storm-kv it took 3.3 times the wire time without the rule, 4.1 with 0.5 ms and 5.5 with 1 ms.

In `power.toml` the appends missed their bound, because a writer's link carries the flows of many repairing nodes.

| Weight of writes | Appends' p99, settled (simulated, mean of 3 seeds) | Reads' p99 in storm-kv during repair (simulated) | Appends; reads, settled (measured, one run) |
|--:|--:|--:|--:|
| 1 | 1.44 | 1.09 | |
| **2** | 1.25 | 1.10 | 1.30; 1.16 |
| 4 | 1.21 | 1.15 | 1.33; 1.15 |

Halving repair's weight instead took it to 7.9 times the wire time (simulated).

We also asked Linux for short time slices for the threads that serve, and tried a retransmission timeout of 200 ms so that idle connections
keep their congestion windows longer. Neither gained more than the noise between runs, on a machine that was not quiet.

## Giving way to other processes

A node may share its machine with an inference server, so repair now gets only its least share, an eighth of the thread,
while the thread has to queue for a core. The kernel's count of that wait is the signal, because it respects CPU sets and
costs one read in 10 ms. We did not try the machine's load average, which knows nothing of CPU sets, or a lower priority for
the thread, which also serves requests.

**Measured** with `power-fast.toml --tls`, cut to 24 sessions and 24 s, on eight cores of an otherwise busy machine, in turn.
Each cell has seeds 1 and 2.

| | reads' p99 during, over before | appends' | repair, s |
|---|--:|--:|--:|
| three quarters of the thread at all times | 5.8, 7.2 | 7.2, 10.1 | 2.2, 2.3 |
| **an eighth while the machine is busy** | 3.3, 4.3 | 6.2, 2.3 | 2.9, 2.7 |

Two short runs say little, above all of the appends. The aims of 2 for reads and 3 for appends are not met here.

That share limits only a node's own idle tasks. A small session's repair mostly costs messages and handshakes on fifteen other machines, and
when the turns of 6,000 sessions came at once, [20 real machines](../../runs/real-fleet.md) were full for 30 s, with others' reads at 180 ms at the median.

| option | |
|---|---|
| Longer turns for everybody | They would slow repair on machines that have cores to spare |
| A rest after each session, in proportion to how long it took | Not built. The work is spread over many machines, so by our estimate even a rest of seven times as long leaves them full |
| Waiting until the machine is idle | Not built. The backlog would start together at each idle moment, and an inference server may never have one |
| **A turn that comes on a busy machine is put off once, to three times as long after the failure** | Chosen. It needs no new time, and does nothing in a small cluster, whose turns are short |

On 200 machines, a third or more of the turns were put off. Repair took 45 and 48 s, and others' read p99 stayed under twice the usual. We did not run that
size without the rule, and the simulator, whose machines were busy for only 2% of the turns, cannot say how much of that is its doing.

**The rule is also the tail of the fleet's repair.** A turn that was put off stays put off when the machine calms down, so one late turn on a busy
machine makes repair end after three times the backlog. The paused node's return adds only 0.2 s to the backlog. Simulated, with one seed, on 60 racks of 20
nodes with 18,000 sessions, of which 4,265 had a turn put off:

| A turn on a busy machine | repair ended, s | others' reads during it, p50 and p99, ms |
|---|--:|--:|
| is taken | 21 | 15, 95 |
| goes to twice as long, and to three times if the machine is still busy then | 30 | 11, 67 |
| **goes to three times as long** | 43 | 9, 57 |

The worst five seconds were the same in all three, and a longer repair dilutes them, so the last column overstates the difference. The second look
is one more rule, and has not run on real machines, while 43 s is within the aim. So it was left out.

## What the slow calls of power-fast wait for

**They wait for the resumes of the first half second, and not for repair.** The failure displaces twelve sessions of 100 MiB, which resume
at once and take 0.27 s. We did not separate their load on the cores from that on the links. That time counts as *during*, and holds 8% of its calls, so it sets the p99. A shorter
repair and a lower usual latency both raise the ratio.

**Measured** with `--tls --quick`, cut to 24 or 26 s, on an idle machine of 32 cores. These are p99s in ms, of three seeds each.

| | reads before | during | from 0.5 s on | appends before | during | from 0.5 s on | repair, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `c66b8df`, seeds 9101 to 9103 | 12, 11, 11 | 39, 37, 27 | | 19, 17, 17 | 60, 67, 57 | | 3.7 to 4.1 |
| in turn with it | 9, 10, 9 | 31, 32, 34 | | 15, 15, 13 | 104, 70, 101 | | 2.7 to 3.0 |
| later, seeds 9111 to 9113 | 9, 9, 10 | 37, 37, 50 | 18, 14, 21 | 14, 14, 15 | 59, 67, 99 | 29, 26, 38 | 3.0 to 3.5 |

So the aims of 2 for reads and 3 for appends are missed, and appends are often slower than they were. We first blamed the removal of the
pings before a write. But with the same resumes and no failure at all, the slowest append took 78 to 101 ms. With the failure it took 50
to 170. Neither those pings (89 to 116), nor four times the weight for writes (77 to 126), nor doing without worker threads (79 to 117) changed that
by more than the spread, so nothing was changed. The simulator does not show the difference.

## Repair took its own gentleness for trouble

A holder serves repair only when it is idle, so on a busy machine its pieces are late, and repair reacted as a read does. In one run
of power-fast on eight cores it hedged 24,000 pieces, sent 8,000 pings, and moved 6.5 times the failed bytes. Now a request of repair
does not count as a sign of silence, and a piece is hedged only after a second. The same seed then had no hedge, 800 pings and 5.5 times
the bytes. The price is that second, when a holder dies in the midst of a repair.

## Beside working sessions

Repair later had a fixed pace there, then a fifth of the thread, and now [fetches one block at a time](others-reads.md). [H7](../../bugs/flow/bug-H7-others-latency.md#where-cores-are-short-open) has the runs.
