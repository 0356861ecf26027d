# H155: a resume timed out without a verdict while a stub was withheld

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

**How it showed.** Random history 9301745 failed as *verdict* on `7fc44d71`. A restored etcd had forgotten a drop, and the node with the stub could not end its survey
while four racks were dead. Every resume was *unavailable* after 30 s, without a reason. The checker was given an excuse for that, but a review found that the guarantees have none.

**The cause.** Such a stub answers listings as *unavailable* ([L25](../rollback/bug-L25-dropped-extent-returns.md)), and a caller waits for a live holder for as long as it may.

**The fix.** The stub says that it is withheld. If only such holders are left to wait for after 3 s, the call fails as *lost* with `may_return`, and with the same advice as beside
withheld votes. A handle that is still listing gives that error to its waiting calls, and goes on. The checker's excuse is gone.

**An option that lost.** The resume could succeed with a gap, as it does beside silent holders. But its owner might roll, and the drop would then never be repeated.

**Tests.** `WithheldStubs.*`.

**The cost** (reasoned). A resume that would have outlasted a survey of 3 to 30 s now fails, and must be repeated. A stream of a handle that is still listing waits as before.
So do clients and nodes of the last release, which ignore the field or do not set it.
