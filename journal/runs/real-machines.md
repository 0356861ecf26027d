# Runs on real machines have no coordinator

**Each machine derives the whole plan from a seed, and goes by its clock.** A program that tells hundreds of machines what to do would be a second
distributed system to debug, and would share the faults that it inflicts. The price is that repair cannot be awaited, only given a fixed time, and
that the fault log is the planned one. A cut from outside took 1.4 to 2.8 s among 200 machines, and twice came 12 s late, so look at each failed
machine's ledger after a run.

[The results](scaling-runs.md) have their own page. The last three sections compare later code with `c66b8df`, in turn on the same machines.

## What the first runs changed

Look-ups buried etcd at 200 machines, for a resume p99 of 2,398 ms. With [one gateway for each client](../decisions/repair/fleet.md#etcd-collapsed-twice) it was 738
to 811 ms at `e65f785`. A second run of the old code had not collapsed either (855 ms), so that is no proof.

When 400 processes created 4,000 sessions at once, fixed waits took every node for late when all were slow. So a search for nodes waits by
the time of its first pings, and a client whose gateway is slow tries another for only one question a second.

| | took | extents begun | pings | failed agreements | slots thrown away |
|---|---|---|---|---|---|
| before, one run | 29 s | 8,253 | 415,000 | 3,652 | 89,000 |
| the first change, two runs | 24 and 27 s | 7,259 and 7,513 | 248,000 and 259,000 | 26 and 108 | 41,000 |
| both, one run | 22 s | 6,271 | 215,000 | 46 | 30,000 |

At `8ead4d5` a whole state took 5 to 6 s on 25 machines, and we blamed the windows. Most of it was the machines:

| | resume p50, ms | resume p99 | whole state p50, s | frames received, thousands | hedges |
|---|---|---|---|---|---|
| `e65f785` | 710, 656 | 1,512, 950 | 5.3, 4.1 | 156, 152 | 3,247, 3,610 |
| `8ead4d5` | 757, 761 | 964, 1,127 | 7.4, 6.0 | 184, 187 | 4,247, 4,796 |
| the same, never giving way, and with no speedometer | 740 | 1,513 | 5.7 | 163 | 4,269 |
| 6 pieces to a window, not 12 | 694 | 848 | 5.1 | 134 | 2,139 |
| 3 pieces | 599, 539 | 773, 764 | 4.8, 3.5 | 89, 77 | 1,348, 979 |

Larger pieces were not taken. Where the links are the limit, three took the simulated storm's median from 1.58 to 1.67 times the wire time,
and others' worst five seconds from 3.2 to 3.9.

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

After the cap the core completes about 100 calls a second, so the 560 that have waited take some 12 s. The new code's failed calls were reads
that it refused after 22.5 s, and [the refusal now comes later](../decisions/flow/lateness.md#twice-the-capacity). Pausing between a backlog's old reads was not
tried: it would be one more limiter, and would slow a large batch.

## A longer round trip

On 24 machines of two cores, with TLS, each client read blocks of 2 MiB at 30 MB/s. Then 20 ms were added to every round trip, for 9 s at a time. The
table has the p99 of the worst second, and its ratio to the settled p99 of about 62 ms. The aim is 5.

| code | worst second, ms | ratio |
|---|---|---|
| `c66b8df` | 449, 191, and 288 in a step that the run's end cut short | 7, 3, at least 5 |
| `ee8de9b`, with [paths measured anew](../decisions/flow/flow-control.md#a-path-that-becomes-longer) | 187, 154, 134 | 3.0, 2.5, 2.2 |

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

The fault costs nothing. Plain TCP alone uses 0.7 to 1.1 s of the processors. The old client added 0.6 to 0.9 s and the new one adds 0.45 to
0.7, mostly for the kernel's clearing of fresh pages, so with `restore` it adds only 0.25 to 0.4.

Another 28 machines, where plain TCP was quicker, ran `110d9de` in turn with the old code:

| code | reads with | resume, s | plain TCP, s | ratio | a client's own CPU, s |
|---|---|---|---|---|---|
| `c66b8df` | `blocks` | 1.88, 1.40, 1.51, 1.35 | 0.81, 0.64, 0.57, 0.66 | 2.3, 2.2, 2.6, 2.0 | 1.1 to 1.9 |
| `110d9de` | `blocks` | 1.34, 1.45, 1.29, 1.23 | 0.51, 0.52, 0.50, 0.52 | 2.6, 2.8, 2.6, 2.4 | 0.7 to 1.1 |
| `110d9de` | `restore`, into touched memory | 0.82, 0.80, 0.81 | 0.62, 0.54, 0.63 | 1.3, 1.5, 1.3 | 0.17 to 0.28 |

The second run of `blocks` was under a profiler on one client, and the figures for plain TCP leave that client out in the last three rounds of each row.
**What is left is fresh memory.** A bare loop that touches 256 MiB took 0.54 and 0.66 s there with huge pages, and 0.15 and 0.18 s with small ones, probably because the
hypervisor takes free huge pages back. So [huge pages](../decisions/network/cheap-bytes.md), which pay on other hosts, do not pay on these.
