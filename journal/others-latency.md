# What a failure costs other sessions

**A dead holder is found by probes within a round trip or two, an owner follows a steward's roll without a ballot, and repair is a node's idle
work.** Working sessions still feel the 0.2 s in which the dead hosts' sessions resume.

In 0.1.0, `power-fast.toml` had their reads' p99 at 3 times the usual during repair, and their appends' at 5 times. We traced the slowest calls
in the fleet simulator.

## The instant of the failure

In the simulator, nearly all slow calls began in the first 0.4 s. A read usually takes 3.2 ms there, and these took 10 to 36.

| What the traces showed | What we did |
|---|---|
| Pieces of a dead holder filled the window. Nothing overtook them, so they were hedged only after 20 ms of silence | A holder is *overdue* once a probe is late and another node has answered a later one. Its pieces are then hedged |
| The confirming round waited a fixed 4 ms before it asked the other slots | It waits for the probes' timeout |
| With 3 of 14 slots dead, a critical append had its 11 fragments at once, and waited 20 ms for a twelfth | An overdue slot is not waited for beyond the promise |
| A process met each dead node separately, in whichever session used it first | The first makes it ping all nodes in use. That needs no knowledge of racks |

| `power-fast.toml`, simulated, seeds 1 to 3 | reads' p99 during, over before | in the worst 5 s |
|---|--:|--:|
| before | 4.8, 4.3, 3.1 | 3.7, 3.9, 2.8 |
| overdue by the round trip of all calls | 3.0, 3.7, 2.8 | 2.6, 3.0, 2.4 |
| overdue by the round trip of probes alone | 2.5, 2.9, 2.2 | 2.3, 2.5, 2.0 |

The first attempt failed because pieces wait behind each other, so a resume in the same process raised the timeout to
10 ms and more. The price of the second is more hedges on slow links, where reads fetched up to 0.8% more than they needed, against 0.6%.
The calls that remain slow begin within 0.14 s of the fault, while the dead hosts' twelve sessions resume and fill the links.

Slowness was then judged in seven places. We removed three that said what *overdue* already said, and tried to do without two more, but kept
both (simulated, means of 3 to 12 seeds). [Lateness](lateness.md) continues that story.

- Without passing over a holder that merely lags, storm-kv's resumes took 1.14 times the wire time in place of 1.10.
- Without *overdue*, reads' p99 in the second after three racks froze was 2.15 times the usual in place of 1.35.

Traces of `one-crawling.toml` showed reads whose other rows were done after 40 ms, and whose last piece was hedged only after 105
to 160 ms. The timeout is long because pieces wait behind each other, but by then the link had long been idle.

| Reads' p99 over its usual value, simulated | one-crawling | storm-late, settled | the second after three racks freeze, at 10 Gbit |
|---|--:|--:|--:|
| Before | 1.17 | 1.31 | 1.64 |
| A dead holder's pieces no longer wait half their timeout | 1.17 | 1.31 | 1.34 |
| A timeout without the deviations | 4.8 | | |
| Late after half a round trip without an arrival | 1.04 | | 2.68 |
| **The same, with half of the budget kept for overdue holders** | 1.02 | 1.21 | 1.31 |

Both bad figures have one cause: needless hedges had used up the budget, so the needed ones had to wait. The new rule applies to reads
only. With it, writes to a healthy cluster went to spare slots, which gives a failure more ways to hurt a session.

## A steward's roll

An owner that met the steward's promise slept for 20 ms, and then took a ballot of its own in both extents: one traced
append took 31 ms. Now it reads the slots until the closed mark is on a majority, and the same append takes 9 ms, of which
half is sending the record again. We considered confirming reads by those same rounds, which would let them through even
while a steward is stalled. That would add a rule to the protocol to save at most 20 ms in a rare case, so we did not.

## Repair's work on a node

With real processes, the median read took 13 to 16 ms during repair, against 2.3 before it. We had expected decoding and
fresh pages to be the cause. A profile showed otherwise. Each node's thread was about 60% busy, mostly in the kernel's TCP, and
coding and copying together took about a tenth of that. The arena's pages are mapped when the node starts. So we left
rebuilding as it was, and did not move it to the executor. Reads were waiting behind the turns of some forty background connections.

Those turns are now idle work, as are listings for stewards and scrubbing. The table has one shortened run of
`power-fast.toml` for each line, **on a machine that was busy with other work**, so only large differences mean anything.

| | median read in the first 0.5 s of repair, ms | median append | repair / wire | frames that nodes received |
|---|--:|--:|--:|--:|
| first come, first served | 12.9 | 52 | 8.4 | 1.11 million |
| idle work, at most half of the thread | 5.2 | 9.7 | 10.4 | 1.26 million |
| the same, with pieces of an eighth of the window (chosen) | 5.4 | 9.6 | 8.4 | 0.76 million |
| the same, at most a third | 5.1 | 11.8 | 12.4 | 0.65 million |
| the same, with no upper limit, on a quieter machine | 4.2 | 9.1 | 5.6 | 0.77 million |

On the quieter machine, the chosen design repaired in 6.6 to 7.2 times the wire time, where 0.1.0 took 7.1 on an idle one. That the
limit of a half helps on busy hosts is reasoned, and these runs cannot show it. In a smaller `storm-busy.toml`, repair took
5.6 times the wire time with idle work and 5.8 without.

We also tried making resumes' streams give way to other requests on a node. In two pairs of runs, others' median read in a
small storm fell by about 12%, and the resumes took 5 to 12% longer. That was within the noise and costs the main job, so we removed it.

## What was still missed

**`power-fast.toml` missed all three bounds on latency.** Measured on an idle machine of 32 cores, in one shortened run:

| Calls that were due | Reads' p50 and p99, ms | Appends' p50 and p99, ms |
|---|--:|--:|
| Before the fault | 3.0, 7.0 | 6.3, 11 |
| In the 0.2 s in which the dead hosts' twelve sessions resume | 18, 59 | 66 (too few for a p99) |
| From then until repair begins | 3.1, 7.6 | 6.3, 9.6 |
| In the first 0.75 s of repair | 4.9, 29 | 9.7, 31 |
| In the rest of repair | 4.7, 15 | 7.8, 18 |

The dead nodes themselves cost almost nothing. The resumes' 0.2 s hold 4% of the period's calls, so they decide its p99, which is 3.7 to 3.9 times
the usual. It was 1.8 to 2.3 before [the allowance for a late thread](flow-control.md#a-late-thread) and the larger receive buffers. With another
seed it was 3.1, and 2.6 without that allowance.

A read pays for any queue five times, because its idle connections begin in TCP's slow start. Without that, the simulated ratio fell
from 2.4 to 1.6 under an earlier form of the law. Linux has no option for it on a single socket, short of using BBR, so
[the guide to tuning](../docs/operating/tuning.md) recommends the setting for the whole host. The lab keeps the default.

In `power.toml`, reads kept their bound in four measured runs, at 1.01 to 1.16. Appends kept theirs of 1.5 with the seed that had chosen the
settings, and had 1.63 with a fresh one.
