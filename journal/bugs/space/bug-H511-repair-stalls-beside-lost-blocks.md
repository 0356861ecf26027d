# H511: repair stalled beside lost blocks

**How it showed.** In histories 56838287328 and 56838291796 of `7f13f3ad`, a block that could still be read stayed in 6 racks of 8, or in 1 of 3, for half an
hour after all faults had healed. That was taken to need far more failures than the tolerance. An independent test of the real programs, by a model, then showed it
on `7c022a74` with three racks. They cost a session one bulk block. Later a slot of that extent was moving, and its new node died. All repair of the session ended,
with no STUCK line, and single reboots then destroyed its critical blocks.

**Cause.** The plan asked whether a silent node may be needed only for the records that are not lost. The clearance asks it for all, and a lost block's *header* still
needs its copies, or the log has a gap. So every pass planned to cancel the move, and the clearance refused. A pass changes the manifest before it sends any
task, and ended at that refusal, so the headers that would have satisfied the clearance were never sent.

**Fix.** The plan and the clearance ask the same function about every header (`ExtentState::headers_needed_of`). The dead node is then parked, which needs no
clearance, and is taken out once the headers have their copies.

Any other refusal could have stalled a session in the same way. One that lasts for seven passes, which take under a second, now counts as a failed change: `status` shows it as
STUCK, and the pass plans again without changes and sends its tasks, as it does when etcd is away.

**An option that lost.** An earlier trial, `b6a3bfd9`, only planned again after a refusal. Both histories passed, but 600 others did not end within three times their usual time.
That commit is gone, so the cause is reasoned. It left the disagreement, so the refusal came back in every pass, and a plan without changes and without an obstacle counts as progress,
which ends the backoff. With the present fix 200 histories pass, at 1.1 s of processor time each.

**Cost.** A dead node stays named in such a slot for a pass or two longer.

**Tests.** `MoveToADeadNode.*` and `RefusedChange.HoldsUpNoRebuildAndIsReported` fail without the fix. `RepairBesideLostBlocks.GivesTheOtherBlocksTheirParityBack` is the old history.
