# Real machines: no coordinator, and what 200 of them showed

The results are in [journal/scaling-runs.md](scaling-runs.md). This is how they came about.

## How a run is made

A program that tells hundreds of machines what to do would be a second distributed system to debug,
and would share the faults that it inflicts. So each machine derives the whole plan from a seed and
goes by its clock. The price: repair cannot be awaited, only given a fixed time, and the fault log is
the planned one. Two early runs had their power cut 12 s late and nothing said so; the last sample of
each failed machine shows it, and is worth a look after every run.

The storm's sessions are of one size here. With Pareto sizes, the p99 of 20 resumes and that of 120
belong to different sessions, and their ratio would measure the draw.

Bare TCP first ran with the system's default options and let bulk bytes overtake critical ones. It now
has the store's options and order, so that it is a fair yardstick.

## The first version: look-ups buried etcd at 200 machines

Commit "Tell a header that repair copied from a fragment that was freed"; milliseconds.

| machines | seed | resume p50 | resume p99 | bare TCP p99 | slowest take-over | all read p99 | bare TCP p99 |
|---|---|---|---|---|---|---|---|
| 25 | 1 | 312 | **839** | 669 | 84 | 3,237 | 1,424 |
| 25 | 2 | 406 | **1,041** | 656 | 50 | 4,085 | 1,555 |
| 100 | 2 | 311 | **1,173** | 1,747 | 131 | 2,921 | 2,384 |
| 200 | 1 | 482 | **2,398** | 997 | 2,104 | 4,377 | 2,070 |
| 200 | 2 | 368 | **855** | 496 | 192 | 3,739 | 1,893 |

In the first run at 200, 32 of 126 resumes took 1.6 to 2.1 s to take their session over, and moved
their bytes as fast as the rest. Their counters after one second told why: 24 gateways dialled, all
answering pings, and two to five manifests received and thrown away. A client asked three more gateways
every 100 ms and kept only the latest eight; each gateway asked all seven members within some 20 ms;
and etcd, on one core that it shared with a resume, answered each question just after it had been
given up. It also lost its leader twice. 126 look-ups were enough. Neither one machine nor the etcd
benchmark had shown it, since there etcd has many cores and the benchmark has no clients.

The simulated fleet ran into the same collapse, and the cure is the one made there: a client asks one
gateway first, and does not add more while that one answers pings. The other run at 200 had not
collapsed, so three good runs afterwards are evidence and no proof.

## Two false alarms from the checker

Both were bulk blocks that a hedged write had put on three nodes which then failed, so *lost* was
right. The first look of each run showed their holders.

- Repair copies headers to slots that never had the fragment, and the checker took those for former
  holders: 49 and 53 "violations" in two runs on 25 machines. A listing now tells them apart.
- A paused holder came back and repair added a fragment, which the nearest look then counted: 2 in one
  run. A look after such a return no longer adds holders.

## What limited a resume then

Moving the bytes, on one core that also runs the network's tunnel, a node, and the generator that checks
every byte. The take-over is a tenth of the time or less, and bare TCP has as long a tail. The median is
about twice bare TCP's, and reading flat out gives less than half of its rate. No profile was taken there.

A storm still hedged some 80 times for each resume, at the cost of 1.5% more bytes. In one preload on
25 healthy machines, a few hedged writes made an owner roll to an extent with k = 6. Both were left.

## 4,000 sessions on one machine: a busy cluster made itself busier

`workloads/scale/many-racks.toml` creates 4,000 sessions at once from 400 processes. In four tries
(two on 32 cores at a load average of 70 to 125, two on 8 cores with nothing else) some create passed its
30 s, and etcd kept losing its leader. The first guess, that calls timed out in a node's own queue, was wrong.

`perf record -a` showed no hot spot, and etcd with a tenth of the machine. It also showed that the lab had
12 of the 32 cores, though it ran at a high priority and all else at the lowest: Linux shares the processor
between login sessions first. Given all 32, the same programs preloaded in 10 s. So the cause was the machine: the preload
is some 250 core-seconds, with 400,000 sockets, and etcd's members compete with 800 other processes.

But the nodes' counters showed that three fifths of the slots that they agreed to were thrown away. Fixed
waits, chosen for a quiet network, took every node for late when all were slow. Two changes:

- A search for nodes waits three times as long as half of its first pings took, up to a second, and so
  does the agreement. On a quiet cluster that is less than the old waits, which remain as floors.
- A client whose gateway is alive but slow tries another for one question a second, and the rest follow
  if that answers. Before, every question did.

The preload alone, on 12 cores, two clusters side by side (`taskset`, `--seed 1 --quick`):

| | took | extents begun | pings | failed agreements | slots thrown away |
|---|---|---|---|---|---|
| before, one run | 29 s | 8,253 | 415,000 | 3,652 | 89,000 |
| the first change, two runs | 24 and 27 s | 7,259 and 7,513 | 248,000 and 259,000 | 26 and 108 | 41,000 |
| both, one run | 22 s | 6,271 | 215,000 | 46 | 30,000 |

Half as many extents again are still begun as are needed, because a gateway whose ping is late is
hedged at once; a resume needs that. On 8 cores, with the first change, a third of the sessions were still
missing after 30 s: there are not enough core-seconds in that time.

The lab had a limit of its own: one process took 33 to 40 s to inspect 4,000 sessions. Ten now share them.

## The same runs on a later build

The windows, the fifteenth slot, gRPC to etcd and the ledger had all come since, so the runs were repeated, at `a8fad8d`.
These had been the figures, as recorded in `e65f785`:

| machines | seed | resume p50 | resume p99 | bare TCP p99 | slowest take-over | all read p99 | bare TCP p99 |
|---|---|---|---|---|---|---|---|
| 25 | 1 | 433 | **1,531** | 956 | 52 | 3,857 | 1,855 |
| 25 | 2 | 317 | **1,325** | 713 | 121 | 4,426 | 1,900 |
| 25 | 3 | 464 | **1,029** | 506 | 111 | 3,776 | 1,696 |
| 100 | 1 | 285 | **685** | 593 | 93 | 2,959 | 1,817 |
| 100 | 2 | 300 | **1,197** | 1,164 | 73 | 3,542 | 2,277 |
| 100 | 3 | 291 | **778** | 505 | 102 | 4,837 | 1,639 |
| 193 | 1 | 325 | **811** | 638 | 96 | 3,118 | 1,818 |
| 193 | 2 | 290 | **738** | 951 | 70 | 3,128 | 1,843 |
| 193 | 3 | 306 | **744** | 490 | 127 | 2,887 | 1,725 |

**No promise was broken.** Sixteen runs with 610,000 calls had no violation and no error, and Porcupine found an order in each. The ledger
worked on separate clocks as it was, for 2% of a core. To see that it could object, one of the three failed machines was struck
from a run's fault log: all 82 lost blocks became violations.

**But the first three storms were slow.** The median resume took 640 to 700 ms, and a median session's whole state 5 to 6 s, where it had taken 2.
The first guess was the windows alone. But `e65f785`, built again and run on those machines, was slow too, though bare TCP had lost only a seventh.
On one machine in mid-storm, the tunnel had nearly 40% of the core and the node 10%.

To tell the rest apart, storms were cut short to 9 s, with the four nodes only stopped, and run in turn on those 25 machines. The variants
were a throw-away patch of `core/flow/throttle.cc`. Up to four calls in each had not ended by then. Seed 1, a figure for each run:

| | resume p50, ms | resume p99 | whole state p50, s | frames received, thousands | hedges |
|---|---|---|---|---|---|
| `e65f785` | 710, 656 | 1,512, 950 | 5.3, 4.1 | 156, 152 | 3,247, 3,610 |
| `8ead4d5` | 757, 761 | 964, 1,127 | 7.4, 6.0 | 184, 187 | 4,247, 4,796 |
| the same, never giving way, and with no speedometer | 740 | 1,513 | 5.7 | 163 | 4,269 |
| 6 pieces to a window, not 12 | 694 | 848 | 5.1 | 134 | 2,139 |
| 3 pieces | 599, 539 | 773, 764 | 4.8, 3.5 | 89, 77 | 1,348, 979 |

So most of it was the machines, and the time roughly follows the number of frames. A window takes a busy core for a queue and shrinks, its
pieces shrink with it, and smaller pieces cost more of the core (the loop is inferred; the last two rows are the evidence). The newer windows yield sooner.
A pair of whole storms on the second set of machines, side by side, points the same way: a median of 395 ms for the old build and 423 for the new, and 2.4 and 2.8 s for the
whole state. There the old build left 1,821 blocks degraded, and the new one 74.

**Three pieces were not taken.** Where the links are the limit they do harm: in simulated storm.toml (`--quick`, 40 s, means of seeds 1 to 4)
the median went from 1.58 to 1.67 times the wire time, and others' worst five seconds from 3.2 to 3.9 times. The cure would be pieces that grow only when the
processor is the limit. That has not been tried.

**Not explained:** flat out, 200 machines read 57 MB/s each, where older builds had read 69 and 75. Frames averaged 50 KiB against 68 at 25 machines, and hedges were twice as
frequent, which fits the same loop; but the old build was not run on these 200.

**A cut takes time.** Cutting three or six machines off from 200 took 1.4 to 2.8 s, so four storms that began it 0.7 s ahead had their
resumes under way first. The last fragment in a failed machine's ledger shows that better than its last sample. The later runs began it 1.9 s
ahead, which gave the other clients up to that long to notice. The tables have both kinds.
