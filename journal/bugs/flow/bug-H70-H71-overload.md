# H70 and H71: overload cost more than its aims allow

**H71 is [fixed](#h71-fixed), and H70 is narrowed but [still open](#h70-a-bound-on-pieces).**

**How they showed.** A check of overload, written by independent testing, runs a real cluster with TLS in four forms. Calls must be timely again within
10 s. Where the load rises, the calls done in any 5 s must also be 70% of the most ever done, or of those offered.

- **H70.** One machine with one core gets up to eight times its usual calls, and serves less than that share.
- **H71.** All nodes share one core and get those calls, and are late for more than 10 s afterwards.

Neither is new, and no run had a wrong answer. Eight clusters ran side by side, each on four cores of an otherwise idle virtual machine, in three rounds.
These are all the runs. In those in brackets, the host kept the machine's cores waiting.

| | `0f9f5e8` | `e5aa573` |
|---|---|---|
| H70: worst goodput, % | 61, 67, (52, 50), 59, 67 | 67, 71, (41, 53), 58, 68 |
| Timely again after, s | 2, 4, (8, 7), 3, 2 | 5, 4, (11, 9), 3, 5 |
| Failed calls | 0, 0, (9, 34), 0, 0 | 0, 0, (0, 0), 0, 0 |
| H71: timely again after, s | 12, 16, (not in 25, twice), 12, 14 | 15, 12, (not in 25, twice), 16, 16 |
| Worst goodput, % | 78, 87, (87, 85), 77, 88 | 89, 83, (95, 92), 81, 77 |
| Failed calls | 5,560, 6,646, (12,190, 11,854), 4,137, 6,119 | 1,145, 302, (7,885, 7,796), 686, 181 |

[The other two forms](../../runs/cost-of-fixes.md#overload) passed in all runs on that machine. On a busy one, `d7e944f` failed both in its only run of each. It was timely
after 11 s with a starved core, and after 25 s with a capped link, where 16 calls failed. There it passed the form of H71, with 6 s.

**The causes,** as far as they are known. H70's worst seconds are those in which the machine drops one packet in seven. In H71, a session's writes must go
in order, so new ones wait until its backlog is gone.

Counting reads and writes apart confirms the second. In the overload, 410 writes a second were offered and 160 done, and only writes were late afterwards, until that
backlog was gone. Refusing them would end it, but only reads may be refused as *overloaded*. In H70 the core is full, and moved 13,000 to 15,500 packets a second in the
overload, and 15,000 in its best span. That span comes when no new calls compete for the core, so even a machine that wastes nothing falls short of it.

**Other shares for the writes** (`kPiecesBesideBacklog`, which is four) were tried on `8341abe`, one run after another on four cores of a very busy machine. These are all the runs. The first row includes two of each form on `69e8d8b`.

| | H71: timely again after, s | Its worst goodput, % | H70: worst goodput, % |
|---|---|---|---|
| Four pieces beside a backlog of reads | 9, 6, 9, 12, 10, 5 | 76, 88, 88, 96, 79, 83 | 70, 72, 0, 80 |
| Two pieces | 14 | 93 | 48 |
| Four, and late reads rest while writes are late | 14, 12 | 58, 90 | 64, 44 |
| Eight, and late reads rest | 5, 9 | 82, 93 | 81 |
| Eight | 4, 6, 4, 12 | 77, 78, 75, 52 | 49, 66 |

The run with 0% had not recovered 40 s after the overload, and 1,865 of its calls failed. It has not been traced. With eight pieces, about 250 writes a second were done in one overload, and
recovery was mostly quicker. But one run missed both aims, H71's model failed as before, and H70 scatters too much here to tell whether they harm it. So they were not kept, and deserve
a comparison on an idle machine. With them, a starved core was timely again after 2 s and a capped link after 9 s, in one run each.

**What failed.** [The work on H1](bug-H1-starved-readers.md#goodput-and-recovery-under-overload) tried fewer pieces in flight, and no hedges while calls wait. Neither
stood out from the noise. It also let writes pass late reads. Far fewer calls fail since, but recovery is no quicker.

**What the models showed.** Counting each kind of call in `RisingLoad.*` found three causes.

- Writes never really gave way. Their floor of four pieces had a second floor of 128 KiB beside it, so under eight times the load all writes were served, and a quarter of the reads.
- When holders owed late pieces, a read that began sent nothing and took no room. So the whole backlog began, 108 reads at once, each with its round. That may be the run that never recovered.
- The backlog of writes had no bound.

**The fix** is in [the rules for too many calls](../../../docs/internals/lateness.md#too-many-calls). These are all the real runs, one of each, on three to five quiet cores of a busy machine,
with [the node's scheduler and weight](../../decisions/flow/scheduler.md). All came before the windows were redesigned. Each row adds to the one above, and a miss is in bold.

| | H70: goodput | H71: timely after; goodput | Capped link: timely after; failed calls |
|---|---|---|---|
| `8134435` | | | **11 s**; 0 |
| Writes are refused, and really keep to four pieces | **56%** | 2 s; **66%** | |
| Two pieces | **68%** | 2 s; 96% | 8 s; **5**, and others were **89%** timely |
| No hedges for jitter, and one read at a time | **68%** | | 9 s; **45** |
| Without the latter; two pieces whatever the path; more patience | **69%** | | 4 s; 0 |
| Without that patience; only while reads fall behind | 76% | | 9 s; **41** |
| A patience of 9.5 s | | 6 s; 90% | 5 s; **5** |

A starved core was timely after 2 s with the fourth of those. Refusal alone took the model of H71 from 15 late sessions to none.

**What lost.** One read at a time gained nothing, and made reads late after the overload in `OpenLoop.*`. Holding writes back only if their round trip showed a queue failed, because a
standing queue passes for the path. Holding them back whenever a read was late starved them for as long as old reads were left. Refusing by time alone also refused writes in a
fault of ten seconds that all would have survived (`Strain.*`), so 64 must be waiting. *More patience* let a process that blames itself, and still gets late answers, wait 18 s
before it calls a peer silent. The failed calls that were looked at had all been *lost for now*, which is promised after about 10 s, and the cap lasts just that long. To keep that promise, we first settled for 9.5 s.

**That promise was the fault.** With the new windows, 9 calls still failed behind the cap, and one on the starved core. Their holders were all well. The calls failed in the
seconds *after* the jam, when most connections had recovered, so that the process no longer blamed itself, and a few were still in TCP's back-off. A process that has seen its own
jam now waits up to 19 s, and for 3 s after the jam. The guarantees say so. Dead nodes send no late answers, so the verdict on them comes as soon as before.

**A bound that was borrowed.** The 64 writes were the limit of a session's pipeline. The work on small blocks raised that to 1,024, and H71's model was back at 15 late sessions.
The bound is now a constant of its own. A review also found two ways to refuse needlessly (reasoned): beside a steady pool of readers, and when 16 small writes end in two bunches.

These are all the real runs with the new windows, each on five cores that were set aside on a busy machine, two clusters at a time.

| Timely after; goodput or failed calls | Starved core | H70 | Capped link | H71 |
|---|---|---|---|---|
| A patience of 9.5 s | 1 s; **1** | 4 s; 93% | 4 s; **9** | 4 s; 97% |
| Patience in a jam | 1 s; 0 | | 4 s; 0 | |
| And the bound of its own | 4 s; 0 | 7 s; 81% | 2 s; 0 | 6 s; 83% |
| The same, disturbed | | **16 s; 3%** | **20 s; 3** | |
| The same | | 10 s; 90% | 5 s; **1** | |

In the disturbed pair, both clusters nearly stopped in the same seconds, their unloaded machines too. We infer that something else took the cores, but did not see it.
**The last row's failed call was not traced.** It was *lost for now*. The 3 s after a jam may be too few, since the machine drops one packet in seven for 5 s while it catches up.

**Tests.** `RisingLoad.*` and `Strain.AClientOnAJammedMachineGivesUpNoHolder`, which fails without its fix. H70's model used to lose dropped messages for good, which TCP does
not allow, and which the client notices only after 3 s. In that form it still reaches only 0% to 20%. It now sends them again.

**The cost.** In H71's overload, 2,480 calls failed before 64 had to be waiting for a refusal, and since then none, none and 2,908, the last on cores that did a third less. Before the fix, 186 to 1,145 did. Beside a pool of readers that always has a backlog, writes keep to their small share.

## What is left

We first called both closed, because one seed of each model passed. Independent testing then ran the models on the code before the fix and after it.
All figures are simulated, with seeds 1 to 8.

| | `e8468619` | `af5c21ec` |
|---|---|---|
| Worst goodput with a long queue, % | 61 to 71 | 90 to 97 |
| With drops that are sent again after 200 ms | 70 to 81, mean 74 | 76 to 97, mean 86 |
| After 1 s | 35 to 84, mean 61 | 53 to 78, mean 64 |
| Never | 8 to 48 | 7 to 56 |
| Seeds with late writes 10 s after the nodes' overload | 8 | 1, and one more among seeds 9 to 32 |
| Writes that had failed by then, of about 820 | none | 408 to 587 |
| Seeds with failed writes at twice the usual load | none | 3, with 5 to 11 of about 227 |

So the old code passed the changed model too, and that test proved nothing. It now also demands a mean of 80% over eight seeds, which the old code misses.
The model of H71 took a refused write for a timely one, and no longer does.

- **H70** stays open for drops after which TCP waits long (`RisingLoad.GoodputHoldsWhenTcpBacksOff`).
- **H71** stayed open for the seeds with late writes, which were not traced, and for the refusals at twice the load, which the fix has brought (`RisingLoad.WritesAre*`).
  `RisingLoad.MostOverloadsOfTheNodesLeaveNoWriteLate` guards what was gained. The rule by which writes give way to reads has been patched twice, and needs a new design.

## One more attempt at each

All figures are simulated, on `b6b1868a`. No change was kept.

**H70.** The guess was that the client's own pieces overflow its machine's queue. The opposite guess was that pieces which wait for TCP leave the window idle.

| Change | Worst goodput in %, seeds 1 to 8, with drops sent again after 1 s |
|---|---|
| None | 65, 45, 85, 89, 89, 52, 60, 86 |
| A flow may always have 16 pieces due | 61, 95, 77, 85, 72, 54, 84, 70 |
| Always 32 | 89, 71, 63, 65, 50, 69, 61, 52 |
| Reactions cost no more under strain | 47, 74, 51, 49, 57, 49, 62, 64 |
| At most 32 pieces due | 38, 47, 64, 60, 56, 66, 71, 60 |
| At most 16 | 93, 98, 96, 97, 98, 96, 98, 87 |

That supports the first guess: the window counts bytes and delay, and this queue holds 100 packets. But a fixed 16 only fits the model's queue, and would
cut the largest window from 64 MiB to 8. A cure needs a bound on pieces that shrinks with drops, which was not built.

**H71.** The guess was that a few waiting reads pass for an overload, and hold the writes back or have them refused.

| Change | Of 24 seeds, those with refusals at twice the load | Writes refused in them | Seeds with late writes after eight times the load |
|---|---|---|---|
| None | 6 | 52 | 2 |
| Writes give way only to 16 waiting reads | 5 | 60 | 2 |
| Writes are refused early only beside 64 waiting reads | 6 | 52 | 2 |

The guess was wrong, since the refusals are the same when they need 64 waiting reads. In seeds 21 and 22, all 15 sessions' writes are still late 10 s after only twice
the load, with or without these changes. Those two are the ones to trace next.

## H71, fixed

We counted each node's packets. All figures are simulated. The model's nodes are 60 to 75% busy under the usual load, because their own traffic counts too. So twice that load is an overload by a third, and some calls must wait.
Two things decided that the writes did:

- **A fifth of all requests were needless votes.** A read's round asks a bare majority, and the other seven slots once a probe would be late. But a probe ends with *any* answer of its node, so behind queues most rounds
  passed for late. Where probes take over 20 ms, a round now waits as long as an answer usually takes. Elsewhere nothing has changed, so a dead node is passed as soon as before.
- **Writes had two pieces out beside a backlog of reads,** which served 25 of the 60 that came in 5 s. They now have four.

| | Seeds with refused or late writes at twice the load | With late writes after eight times the load | H70's goodput with drops sent again after 200 ms, mean of 8 seeds (at least 80) |
|---|--:|--:|--:|
| Before | 5 of 24 | 0 of 24 | |
| A late round asks only as many more slots as it lacks | 3 of 24 | 0 of 24 | |
| Rounds wait longer, even where only pieces are slow | 1 of 24 | | |
| Four pieces for writes | 1 of 48 | 1 of 16 | 88 |
| **Four pieces, and rounds wait longer where probes are slow** | 0 of 96 | 0 of 32 | 85 |

At eight times the load, 430 to 540 writes are refused, as before. `RisingLoad.WritesAre*` demand this of 24 seeds. The real check was not run again.

## H70: a bound on pieces

These are the worst goodputs in %, simulated, with drops sent again after 1 s. The aim is 70. Nothing was kept.

| | Seeds | Least | Median |
|---|--:|--:|--:|
| No change | 24 | 44 | 70 |
| The pieces due are halved at a hedge, down to 16 | 12 | 49 | 60 |
| At a piece that others have overtaken by 100 ms, and grow by a tenth each second | 10 | 65 | 79 |
| The same, and never grow again | 10 | 75 | 83 |
| At most 16 while any call waits | 10 | 82 | 96 |
| 4 ms of pieces in place of 25, while reads fall behind | 10 | 58 | 65 |
| The same while any call waits | 10 | 59 | 95 |

The first burst of drops already costs its span too much, so a bound that follows drops comes too late. A bound that comes first would slow every pool of readers on a fast link, and only fits the model's queue of 100 packets.
