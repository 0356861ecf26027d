# L19: a recovery that failed left an intact session lost

**How it showed.** Most nodes crashed in the middle of a roll, and a forced recovery failed for lack of racks. When the nodes
were back with their memory, the session was *lost* for good. The outside review of `0f9f5e8` found it. The campaign
recovers sessions only on a healed cluster, where that succeeds.

**The cause.** A recovery first closes the reserved successors, to fence an owner that may be writing there. The roll was
later finished into one of them, whose closed mark led nowhere.

**The fix.** Those marks now say *abandoned*. Whoever finds one in the extent that etcd has as the open one opens it again,
under a new ballot and with the same records. It is safe because the closing only had to last until the recovery's
compare-and-swap, which cannot succeed once the roll is sealed. A mark that was closed before a restore of etcd is never opened again.
Finding the new extent's racks first was rejected, since a recovery can also die or lose the race with the seal at any later point.

**Tests.** `FailedRecovery`. The model `recovery.pml` has the new step, and catches a planted bug that leaves out the seal.

**The cost** (reasoned). A new field in marks, and two round trips for whoever opens the extent again.
