# H767: nodes that were slow to answer a revival were called silent

**How it showed.** After a power cut, 4,000 sessions were resumed at once on one core. Hundreds were told *lost for now*, and most others timed out.
Found by an independent test of the real programs, by a model.

**The cause.** A hearing, and the telling of witnesses, ended after a fixed 3 s. They counted every slot whose answer was still in a queue as silent. The revival
then began again behind its own abandoned questions, and gave up after 10 s whatever the caller's timeout.

**The fix.** Both use `ask_patiently`, which gives a node up by the rule of every other verdict (R11), and asks again if a question was lost. Recoveries and deletions
share the hearing. A revival that was slow and then failed once for another reason is tried again.

A longer fixed wait lost, because it would delay every true verdict and still be too short for some load.

**What it cost.** A `recover` or `delete` beside a node that has only just gone silent names it after up to 10 s, in place of 3.

**Test.** `SlowRevival.WaitsForNodesThatAreOnlySlow`.
