# L35: a window that a truncation had left bulk stayed so while the session had no owner

**How it showed.** A truncation during an outage or in a full cluster left blocks of the critical window bulk, and the owner closed
the session before the cause had gone. They then survived only two racks until the next resume. This is what the fix of
[L12](bug-L12-late-promotion.md) had left, as its author noticed.

**The cause.** A block's class changes by a record in the log, and only an owner writes records.

**The fix.** More parity needs no record, since every slot has a different fragment. So the steward keeps a critical block's number of
fragments for each block in the window that the caller has not demoted there. A new read-only handle calls such a block critical once
its listing shows 11 fragments. The next owner still writes it again. A steward that wrote the record was rejected, because it would have to fence an owner that is merely idle.

Streams now count such a block as critical at all times. Before, an owner that streamed the critical blocks and then the bulk ones
missed a block that was promoted in between.

**Why it is safe.** The steward only wants more fragments than before, so it frees less and gives up no node sooner. A trim that was planned
before the truncation may still arrive after it. That leaves a bulk block's fragments, as before, and the next full pass adds the others.

**What the audit found.** Its check that a critical stream equals what `list` calls critical failed on such a window. We kept the
behaviour and replaced the check. `info` has to give the protection that a block really has. A stream that followed `info` would
silently leave out the newest blocks of a session that is resumed before its promotion, which is a wrong answer. The new check still
demands every listed block, once and in order, and the audit's model must show that each further one awaits a promotion.

**What remains.** `info` errs towards bulk: on a handle that was opened before the fragments were added, and while fewer than 11 of them answer.

**Tests.** `WindowWithoutAnOwner`, `LatePromotion.BetweenACriticalAndABulkStreamLeavesNoBlockOut`, and
`Freeing.ABlockThatIsDemotedInsideTheWindowIsTrimmedAndStaysSo`. The campaign now demands those fragments of a healed cluster.

**The cost** (reasoned). In a full cluster, the two further fragments come from repair's reserve. If that is used up, the session counts as
short of fragments, and `ok-to-stop` says no until there is room. A stream of critical blocks now fails as *lost* at such a block if it is lost, where it used to skip it.

**Since then,** [a class is a function](../../decisions/log/class.md), which has replaced this fix and renamed its tests.
