# What a failure costs other sessions

**A dead holder is found by probes within a round trip or two, an owner follows a steward's roll without a ballot, and repair is a node's idle
work.** Working sessions still feel the 0.2 s in which the dead hosts' sessions resume.

## The instant of the failure

In 0.1.0, `power-fast.toml` had others' reads at 3 times their usual p99. In the simulator nearly all slow calls began in the first 0.4 s.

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

The first attempt failed because pieces wait behind each other. Two more judgements of slowness were tried without, and kept (simulated):

- Without passing over a holder that merely lags, storm-kv's resumes took 1.14 times the wire time in place of 1.10.
- Without *overdue*, reads' p99 in the second after three racks froze was 2.15 times the usual in place of 1.35.

In `one-crawling.toml` a read's last piece was hedged only after 105 to 160 ms, when the link had long been idle. Both bad figures below
come from needless hedges that had used up the budget.

| Reads' p99 over its usual value, simulated | one-crawling | storm-late, settled | the second after three racks freeze, at 10 Gbit |
|---|--:|--:|--:|
| Before | 1.17 | 1.31 | 1.64 |
| A dead holder's pieces no longer wait half their timeout | 1.17 | 1.31 | 1.34 |
| A timeout without the deviations | 4.8 | | |
| Late after half a round trip without an arrival | 1.04 | | 2.68 |
| **The same, with half of the budget kept for overdue holders** | 1.02 | 1.21 | 1.31 |

An owner that met a steward's promise slept and took a ballot of its own, so an append took 31 ms. Following the roll takes 9. Confirming
reads by the same rounds would add a rule to the protocol to save at most 20 ms in a rare case.

## Repair's work on a node

The median read took 13 to 16 ms during repair, against 2.3. We had blamed decoding, but reads were waiting behind the turns of some forty
background connections. Each row is one shortened run of `power-fast.toml` **on a busy machine**.

| | median read in the first 0.5 s of repair, ms | median append | repair / wire | frames that nodes received |
|---|--:|--:|--:|--:|
| first come, first served | 12.9 | 52 | 8.4 | 1.11 million |
| idle work, at most half of the thread | 5.2 | 9.7 | 10.4 | 1.26 million |
| the same, with pieces of an eighth of the window (chosen) | 5.4 | 9.6 | 8.4 | 0.76 million |
| the same, at most a third | 5.1 | 11.8 | 12.4 | 0.65 million |
| the same, with no upper limit, on a quieter machine | 4.2 | 9.1 | 5.6 | 0.77 million |

On the quieter machine the chosen design repaired in 6.6 to 7.2 times the wire time, where 0.1.0 took 7.1. Making resumes' streams give way
too cut others' median read by 12% and slowed the resumes by 5 to 12%, so we removed it.

## What was still missed

**`power-fast.toml` missed all three bounds on latency.** Measured on an idle machine of 32 cores, in one shortened run:

| Calls that were due | Reads' p50 and p99, ms | Appends' p50 and p99, ms |
|---|--:|--:|
| Before the fault | 3.0, 7.0 | 6.3, 11 |
| In the 0.2 s in which the dead hosts' twelve sessions resume | 18, 59 | 66 (too few for a p99) |
| From then until repair begins | 3.1, 7.6 | 6.3, 9.6 |
| In the first 0.75 s of repair | 4.9, 29 | 9.7, 31 |
| In the rest of repair | 4.7, 15 | 7.8, 18 |

The resumes' 0.2 s hold 4% of the calls, so they decide the p99, which is 3.7 to 3.9 times the usual. It was 1.8 to 2.3 before [the allowance
for a late thread](flow-control.md#a-late-thread) and the larger receive buffers. Without [slow start after
idle](../operating/packaging.md#slow-start-after-idle), the simulated ratio fell from 2.4 to 1.6. In `power.toml`, reads kept their bound at 1.01 to
1.16, and appends missed theirs of 1.5 with a fresh seed, at 1.63.
