# L156: a block that a late task had brought back stayed unrepaired for minutes

**How it showed.** Random history 9405183 failed as *stop* on `8134435`. A node had rebuilt a block and was handing out its fragments, under a cap, when more holders
rebooted. The steward began another pass, found one fragment too few, and counted the block as lost. The missing fragment arrived 50 ms later. Until the next routine
pass, up to 15 minutes later, the block had no margin, nobody repaired it, and `ok-to-stop` said yes to its holders.

**The cause.** A task goes on when its pass is abandoned, and its answer then reaches nobody.

**The fix.** Every listing of a steward leaves a stamp on the slot. A node whose task ends under another stamp than it was given under alerts the steward, as it does
for a corrupt fragment. It objects to `ok-to-stop` until the steward has confirmed that.

**Why it is safe.** It only adds a pass. An alert needs a task that has fetched something, so a task that keeps failing raises none.

**What remains.** The block is reported as lost, without `may_return`, until that fragment has arrived.

**Tests.** `LateTask.*`.

**The cost** (reasoned). A session whose repair was interrupted may get one more pass.
