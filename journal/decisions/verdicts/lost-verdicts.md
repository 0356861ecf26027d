# When a silent holder may be given up for dead

[The two errors](two-errors.md) have since replaced the roll call, the sample and most of vouching.

**A read says *lost* only about holders that are *presumed dead*: down while no suspicion of any member is being refuted, or suspected
for 15 s.** An overloaded cluster therefore takes about 20 s over a verdict that a calm one gives in 6.

## The problem

On 20 racks of 20 real nodes with saturated cores, reads were answered *lost* within the tolerance: one on machines of eight cores, and up to 64 on
four (real-fleet.md). Every such block had lost two holders, and so needed all eight of the others.

The one on eight cores was traced in its history. It began 2.7 s after the fault and ended *lost* 8.4 s later. A second read of the same block, by the
same handle, **succeeded 10 ms after that**, and repair had named two new holders 2 s before. So the missing holder was alive, and had answered at
about the moment of the verdict. Reading the code with that in mind showed two ways to get there. The history cannot tell them apart, and a scenario now
reproduces each (`tests/scenarios/verdicts/silent_holders_test.cc`).

1. **A stale count.** A read counts each holder's silence on a tick, but judged on every reply. A holder that had been silent for 3 s and then answered
   stayed given up until the next tick. If repair's new holders said "no fragment" in between, the block was lost. The second opinion did not help,
   because it was asked only about holders that were still silent. This was a plain bug, and my first guess had missed it.
2. **A wrong second opinion.** A silent holder was waited for if gossip had it as up. But a member is down 1.25 s after one node suspects it, and
   under overload a refutation takes longer than that to spread. One machine had counted 105 such mistakes.

## The options for the second

| option | why not, or why |
|---|---|
| A longer fixed silence | It moves the limit and does not remove it, and power.toml allows a verdict 8 s. |
| Ask the holder's kernel: a node that still acknowledges TCP is alive | So does a paused process, and a block that needs one would never be reported. |
| Make *down* itself slower under load, as Lifeguard does | Placement and repair act on *down*, where a mistake costs only work, and delay costs safety. |
| **A second state, *presumed dead*, that only verdicts use** | Chosen. |

A member is presumed dead once it is down and, for 2 s, no suspicion of *any* member has been refuted. An overloaded cluster refutes suspicions all the time,
so it presumes nobody dead, and a read that lacks holders ends as *unavailable*. The evidence is the detector's own mistakes, so no figure for
"overloaded" is needed. A member that was presumed dead and returns is no such mistake, or a flapping rack would put off every verdict.

## What it costs, and what remains

A verdict right after a failure takes 2 s longer. One node that is starved for 5 s in an otherwise calm cluster still counts as failed, since
nothing can tell it from a paused one.

## How long a verdict was withheld

In [run 6 on 20 real racks](../../runs/real-fleet.md#20-machines), three racks failed at 20 s, and the machines' cores were then over 90% busy. The histories confirm that this rule made 149 calls time out:

- All 146 reads were of blocks that were answered *lost* later, and the 3 streams were of sessions with such blocks. All began before 33 s, and each of their processes had counted `read.verdicts_doubted`.
- No call was answered *lost* before 51 s, and only three before 55.8 s. Then 664 were by 58 s, as one would expect of a condition that the whole cluster shares.
- The nodes refuted 405 suspicions in the run. Their times were not recorded.
- Reads of lost blocks that began after 63 s were answered in 0.5 s at the median, and 4.6 s at most.

So the verdict came 36 s after the fault, and a call may take 30 s. We first kept that, because *unavailable* costs a retry, whereas a wrong *lost* makes an application discard
its state. But with [the rules on lateness](../flow/lateness.md), three racks lost still gave verdicts after 24 and 25 s, and 16 timeouts in one run of two.

**The calm does not scale.** It asks that no suspicion be wrong anywhere, and 4,000 nodes make 16,000 polls a second. One machine with a bad link would put off every verdict for ever. So the wait
now ends 15 s after the suspicion. By then the member has been silent to its neighbours for over 17 s, and to the reader for 3 s, and nothing can tell it from a paused one.
Weighing each mistake by how long it lasted would need no constant, but would give up a holder that is starved for 15 s among others that stall for 3 s, which a scenario forbids.
