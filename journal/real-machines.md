# Runs on real machines have no coordinator

**Each machine derives the whole plan from a seed, and goes by its clock.** A program that tells hundreds of machines what to do would be a second
distributed system to debug, and would share the faults that it inflicts. The price is that repair cannot be awaited, only given a fixed time, and
that the fault log is the planned one. A cut from outside took 1.4 to 2.8 s among 200 machines, and twice came 12 s late, so look at each failed
machine's ledger after a run.

[The results](scaling-runs.md) have their own page. The first runs changed the system in two ways, and rejected a third change. The last three sections
compare later code with `c66b8df`, in turn on the same virtual machines, whose speeds differ by up to a factor of two.

## Look-ups buried etcd at 200 machines

In the first run at 200, 32 of 126 resumes took 1.6 to 2.1 s to take their session over, for a p99 of 2,398 ms. A client asked three more gateways
every 100 ms, each gateway asked all seven members, and etcd, on one core, answered each question just after it had been given up. Now a client asks
one gateway, and adds no more while that one answers pings, [as in the simulated fleet](fleet.md#etcd-collapsed-twice). At `e65f785` the p99 on 193
machines was 738 to 811 ms. A second run of the old code had not collapsed either (855 ms), so that is evidence and no proof.

## A busy cluster made itself busier

When 400 processes on one machine created 4,000 sessions at once, some creates passed their 30 s. The first guess, that calls timed out in a node's
own queue, was wrong: the lab had only 12 of the 32 cores. But three fifths of the slots that nodes agreed to were thrown away, because fixed waits
took every node for late when all were slow. Two changes:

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

## Larger pieces were not taken

At `8ead4d5`, a median session's whole state took 5 to 6 s on 25 machines, where it had taken 2. We blamed the windows, but `e65f785` was slow on
those machines too. Storms cut short to 9 s, seed 1, with a figure for each run:

| | resume p50, ms | resume p99 | whole state p50, s | frames received, thousands | hedges |
|---|---|---|---|---|---|
| `e65f785` | 710, 656 | 1,512, 950 | 5.3, 4.1 | 156, 152 | 3,247, 3,610 |
| `8ead4d5` | 757, 761 | 964, 1,127 | 7.4, 6.0 | 184, 187 | 4,247, 4,796 |
| the same, never giving way, and with no speedometer | 740 | 1,513 | 5.7 | 163 | 4,269 |
| 6 pieces to a window, not 12 | 694 | 848 | 5.1 | 134 | 2,139 |
| 3 pieces | 599, 539 | 773, 764 | 4.8, 3.5 | 89, 77 | 1,348, 979 |

So most of it was the machines, and the time follows the number of frames. But where the links are the limit, three pieces do harm: in simulated
storm.toml the median went from 1.58 to 1.67 times the wire time, and others' worst five seconds from 3.2 to 3.9 times.

## A capped link

**The machine no longer collapses, but at 55% load it misses the aim of being timely within 10 s.** A machine of one core, with an MTU of 1,500, runs six
nodes and 20 client processes, in a cluster of 120 nodes with TLS. Each call moves 512 KiB, and one in six is a write. Its link is capped at 5 Mbit/s for
10 s. It is timely again once nine in ten of every later second's calls take less than a second. Each row has three such clusters, run side by side.

| calls a second | code | busy before, % | timely again after, s | failed calls | sockets opened |
|--:|---|---|---|---|---|
| 20 | `c66b8df` | 28, 30, 28 | 7, 7, 7 | 0, 0, 0 | 1,900 to 2,700 |
| 40 | `c66b8df` | 37, 45, 51 | 18, 15, 17 | 0, 0, 0 | 2,500 to 3,000 |
| 40 | `c5ba518` | 42, 35, 37 | 7, 9, 6 | 0, 0, 0 | 26 to 46 |
| 56 | `c66b8df` | 62, 59, 57 | 27, 29, 26 | 14, 36, 21 | 2,900 to 3,500 |
| 56 | `c5ba518` | 51, 55, 44 | 8, **14**, 10 | 0, **5**, 0 | 20 to 30 |
| 56 | `bd08b86`, with `4a9a0b3` | 57, 49, 44 | **14, 15, 12** | **2, 4**, 0 | 27 to 56 |
| 56 | `0c0e9eb` | 51, 42, 51 | **11, 15, 14** | 0, 0, 0 | 34 to 47 |

No other machine had a late call. After the cap the core is full and completes about 100 calls a second, so the 560 that have waited take some 12 s. New
calls go first within a process, but they still share the core with the old calls of 19 others, and a write waits for the earlier ones of its session.

The new code's failed calls were all reads that it refused after 22.5 s, although the backlog was gone about 5 s later. Sparing a backlog of up to 16
(`4a9a0b3`) did not help, because those had about 20. [The refusal now comes later](shedding.md). In the last row none was refused.

An untried option is to pause between a backlog's old reads while the holders are slow, so that 20 processes do not keep the core's queue long. It would
be one more limiter, and would slow a large batch on a busy machine several times over.

## A longer round trip

On 24 machines of two cores, with TLS, each client read blocks of 2 MiB at 30 MB/s. Then 20 ms were added to every round trip, for 9 s at a time. The
table has the p99 of the worst second, and its ratio to the settled p99 of about 62 ms. The aim is 5.

| code | worst second, ms | ratio |
|---|---|---|
| `c66b8df` | 449, 191, and 288 in a step that the run's end cut short | 7, 3, at least 5 |
| `ee8de9b`, with [paths measured anew](flow-control.md#a-path-that-becomes-longer) | 187, 154, 134 | 3.0, 2.5, 2.2 |

## Cold resumes beside plain TCP

**The aim of 1.4 times plain TCP is missed, because the clients' two cores are full.** Three of 24 racks fall silent, and each of four new client processes
resumes 16 sessions of 16 MiB, with TLS. Plain TCP pulls as many bytes from the 21 others, in the clear, and overwrites one buffer of 1 MiB with them.
The table has the slowest client of each event.

| code | reads with | resume, s | plain TCP, s | ratio | without a fault, s |
|---|---|---|---|---|---|
| `c66b8df` | `blocks` | 1.30, 1.38, 1.41 | 0.58, 0.66, 0.65 | 2.2, 2.1, 2.2 | 1.36, 1.51, 1.29 |
| `bd08b86` | `blocks` | 1.20, 1.21, 1.18 | 0.73, 0.63, 0.64 | 1.6, 1.9, 1.8 | 1.20, 1.20, 1.31 |
| `bd08b86`, under a profiler | `blocks` | 1.30 | 0.63 | 2.1 | 1.26 |
| `ee8de9b` | `restore`, into touched memory | 0.97, 1.19, 0.97 | 0.72, 0.69, 0.63 | 1.3, 1.7, 1.5 | 0.99, 1.01, 0.84 |

The last three rows include trials of the rule for longer paths, which streams do not use. A first series was void, because it let the three racks destroy bulk blocks.

The fault costs nothing, and taking the sessions over takes under 0.1 s. Plain TCP alone uses 0.7 to 1.1 s of the machine's processors, mostly in the tunnel.
The old client process added 0.6 to 0.9 s, and the new one adds 0.45 to 0.7. Its largest item is the kernel clearing fresh pages, so with `restore` it
adds only 0.25 to 0.4. Decryption is about a twentieth of its time. We found nothing cheap to remove.
