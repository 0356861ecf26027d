# W212: a prune fenced a run whose checkpoint was in doubt

A run that nobody had overtaken failed as *fenced* while another worker pruned its thread. No data was lost. Independent testing
saw it in 12 of 265 runs whose tasks' writes were delayed by up to 0.3 s, and in none without that delay.
[The fix of W192](bug-W192-erased-base.md) caused it.

**The cause.** A prune takes the thread over, so a checkpoint's append ends in doubt. The next try found it stored, and skipped the line that adds
its parent to `Run.left_behind`. Once the parent was pruned, the step's late writes looked like those of a run whose checkpoint was erased.

**The fix** adds the parent in either case, and costs nothing. None of 264 such runs was then fenced.

**Test.** `test_a_prune_does_not_fence_a_run_whose_checkpoint_was_in_doubt` fails without the fix.
