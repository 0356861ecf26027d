# L36: a block that was demoted inside the window stayed bulk after it had left and come back

**How it showed.** The caller demoted a block inside the critical window, an append moved the window past it, and a truncation during an outage
brought it back. It stayed bulk for good. It was noticed in the code during the fix of [L37](bug-L37-demoted-outside-the-window.md).

**The cause.** A demotion inside the window is noted, so that no late promotion undoes it. Only a write of the block ended that note.

**The fix.** An append now demotes the block that leaves the window even if that is bulk already, and the note counts only in a block's latest demotion.
Compaction already repeats the latest demotion before it drops its extent, so it needed no change. Ending the note with the truncation was
rejected, because compaction does not keep truncations.

**What remains.** An append cannot demote a block that is lost together with its header, since that might be pinned. Such a block keeps its note.
That matters only if the truncation which brings it back cannot promote it either, because the block is still lost or the cluster is full. Any other truncation
promotes it whatever the note says. The block then stays in the class that its caller had asked for, and `info` says so. A record that ends the note
without demoting would need a new field, which compaction would have to repeat while the block's own record is still unknown. That has not been tried.
`DemotedInTheWindow.IsCriticalAgainIfItLeftAndCameBackBehindAGap` shows the case, and is expected to fail.

**Tests.** `DemotedInTheWindow`, and `Demotion.InsideTheWindowIsForgottenForGoodOnceTheBlockHasLeftIt` with compaction and a resume.

**The cost** (reasoned). Such an append gets no receipt, like any other that moves the window. No format changes.
