# One rule for links: working sessions, then resumes, then repair

**A stream's target follows the square root of its rate, a working session earns a fixed one on top, and a new flow measures its link with its
first windows.** That replaced weights by process and the fixed pace of small resumes. Grants at a rate lost on nearly every workload.
[The documents](../../../docs/internals/flow-control.md) describe the result, and [the earlier entry](flow-control.md) the law that it keeps.

**The problem.** Every stream kept 64 KiB and a millisecond queued, so fourteen on a link outweighed the working sessions there, whose reads backed
up for seconds. Seven behind a shallow queue overflowed it. And a resume of 64 MiB was paced, and took 340 ms where the wire needs 22.

Below, a pair such as "1.28, 231" is the resumes' p99 over wire time, and others' read p99 in the worst 5 s, in ms. Simulated figures are means of
seeds 1 and 2, with `--quick` and the fault moved to the first seconds. The simulator drops no packets.

## The designs

| Simulated | storm | storm-kv | storm-busy | storm-far | crowded-link |
|---|--:|--:|--:|--:|--:|
| 0.2.0 | 1.28, 231 | 1.08, 30 | 1.18, 99 | 1.20, 230 | 1.10, 1,687 |
| A small target for the least wait of each round trip, as in CoDel | 1.61, 1,330 | 1.44, 718 | 2.10, 2,375 | 1.31, 4,491 | 1.21, 2,440 |
| The same target for each piece's wait | 1.73, 176 | 2.82, 25 | 2.50, 51 | 1.42, 183 | 1.42, 468 |
| Grants: the receiver asks at a rate, which it steers towards a wait of 2 ms | 1.74, 220 | 1.13, 92 | 1.41, 121 | 1.49, 403 | 1.27, 662 |
| A target by the root of the rate | 1.34, 190 | 1.10, 29 | 1.16, 107 | 1.25, 202 | 1.19, 301 |
| **That, with an earned target for calls and a first window of 32 KiB** | 1.31, 191 | 1.08, 33 | 1.14, 150 | 1.26, 235 | 1.20, 178 |

The commit "Try windows by the root of the rate beside grants at a rate" has the grants and the least wait, behind switches. The grants had one
setting and no tuning. On real processes they gave 1.38, 248 in thin-uplink and 1.52, 1,174 in crowded-link, where that commit's windows gave 1.34, 751 and 1.32, 920.
A rate does not stop by itself when a read takes the link, as a window does, and a fixed wait is all or nothing between flows. Their lead in thin-uplink
pointed to the cushion for a late thread, below.

**The least wait looked right and was the worst.** A link is idle exactly if some piece finds no queue. But one holder in eight is often in the reader's own
rack or host, and never crosses the bottleneck (reasoned). The least wait of each holder by itself differed from the plain wait by 0.01 under the final law.

## What each step gained

"Real" is one run with TLS on ten cores of a loaded machine, where 0.2.0 gave 1.37, 3,867 in crowded-link.

| Step | Where | Before | After |
|---|---|--:|--:|
| The cushion for a late thread shrinks below 50 MB/s, with a limit of 4 ms on the target, and the nodes' scheduler | thin-uplink, real | 1.34, 751 | 1.23, 214 |
| That limit at 4 ms; at 2.5 ms. We took 8 | storm, simulated | 1.34, 186 | 1.42, 180; 1.54, 178 |
| Calls begin with 64 KiB and a small target, with the limit at 8 ms | crowded-link, simulated | 1.30, 275 | 1.18, 227 |
| Streams begin with 32 KiB in place of 64; then calls too | crowded-link, simulated | 1.18, 227 | 1.20, 179; 1.20, 154 |
| The last two rows, but for calls' 32 KiB | crowded-link, real | 1.50, 674 | 1.29, 213 |
| Passing over holders that wait longer, for 4 or 16 times the excess | crowded-link, simulated | 1.26, 308 | 1.20, 303; 1.16, 352 |
| TCP's least retransmission timeout at 10 ms in place of 50, in three pairs. We took 25, for fear of needless ones on busy hosts (reasoned) | thin-uplink, real, reads | 751, 214, 281 | 698, 180, 214 |
| A steady stream keeps a third of its target | `PowerFailure.*Displaced*`, p99 over the usual | 1.35 | 1.13 |

**Wrong guesses.** We took crowded-link's slow reads for the streams' queue, and shortened that in vain. They all fell in the first 0.75 s, behind the
resumes' own first appends, which had a working session's window. In thin-uplink we suspected loss. The streams had 500 KB each because every one kept a
cushion for its late thread, and a mean of rates overrated them all.

**A separate answer to loss was left out.** Halving the target when pieces of two holders took over 40 ms gave 1.46, 521 in place of 1.34, 751 (thin-uplink, real).
With the shorter timeout, a lost packet cannot be told from a thread that waited for a core. So it counts as the wait that it caused.

**Calls' targets by the best rate that they had** worked as well as earned ones ("Try a limit in time on a stream's queue, and calls' targets by their best rate").
But a link that has become slower would keep the old target for ever (reasoned).

**Small first windows broke six tests of cost and of faults.** A sporadic read took 40 messages in place of 18, and fewer reads got through a slow holder. So reads begin with
256 KiB, as before, and only writes earn their target. One test showed an older flaw: a dead holder's pieces left a full window one at each look, because each made room.
And repair starved under 40 ms of jitter once it paused like a stream, so it has a stream's floor too.

**Shortest first stops at the link.** In storm the senders' links are full for the first second, and then the longest resumes run alone. Favouring short ones
there would lengthen the p99, which is the figure that counts (reasoned from traces).

## On real processes

These are single runs with TLS on a virtual machine of 32 cores, with seed 1, `--quick` and early faults. They include the nodes' scheduler and priority, and the short handshakes.
They predate the bound of 4 ms on a stream's wait in nodes, and had a least retransmission timeout of 10 ms. 0.2.0 did not run in turn: its figures are
[from other runs](../../runs/cost-of-fixes.md). A figure that misses its aim is in bold.

| | Resumes: p99 over wire | Median, ms | Others' read p99, usual and in the worst 5 s, ms | The same for appends |
|---|--:|--:|--:|--:|
| crowded-link | 1.21 | 3,821 | 40, 191 | 52, 180 |
| thin-uplink | 1.16 | 2,902 | 62, 256 | 73, 222 |
| slow-holders | 3.22, which is 1.6 s | 1,323 | 7, 246 | 10, 421 |
| storm | 1.16 | 1,133 | 72, **229** | 108, 444 |
| storm-fast | **1.81** | **120** | 9, 17 | 16, 31 |
| storm-kv | **1.18** | 1,175 | 20, **68** | 28, 110 |
| storm-shallow | **1.32** | 980 | 39, **126** | **85**, 100 |
| storm-busy | **1.54** | 1,268 | 33, **135** | 41, 194 |
| storm-far | **1.41** | 1,566 | 67, **335** | 76, 330 |
| power-fast | 3.30 | 239 | 9, **30** | 14, 62 |
| power-fast, with 2 ms in nodes and no cushion for a late thread | 3.27 | 259 | 10, **21** | 15, 39 |

In power-fast, twelve resumes used up the machine's cores for 0.2 s, with windows of 20 MiB that waited in the nodes. That is why streams now have a bound there. With the pace,
those reads took 1.6 times the usual, and the resumes 470 ms.

In storm-fast a large resume ran at 2.8 GB/s, which is its link's rate, but only after 100 ms. Until then a round trip took 4 to 10 ms, nearly all of it in the hosts, and one
piece that waited 2 ms had ended the opening. [Later traces](../../runs/storm-traces.md) led to a more tolerant end, but showed that cores are the limit.

## A stream's own pieces are no jitter

`PowerFailure.ReadsKeepTheirLatency*` had drifted from 1.11 and 1.13 to about 1.17, and new orders of messages pushed their seed to 1.21 and 1.22, where 1.2 is allowed. The slow reads wait behind two streams
whose waits change by one piece at a time. That passed for jitter, so they kept more than a steady stream's share. One piece is now taken off, as in the cushion.

| Simulated: the larger sessions, over five to nine seeds | Mean | Worst |
|---|--:|--:|
| Three times the change of the waits, as before | 1.171 | 1.213 |
| Twice; 1.5 times | 1.150; 1.134 | 1.173; 1.158 |
| Three times, less one piece | 1.157 | 1.210 |
| **Three times what is left after one piece** | 1.148 | 1.181 |

A steady share of a fifth gained nothing (three seeds). The rest of the p99 is three reads that meet the failure and the streams' opening.
