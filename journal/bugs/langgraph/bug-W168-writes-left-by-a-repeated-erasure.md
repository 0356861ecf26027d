# W168: a repeated `delete_for_runs` left writes on the erased checkpoints

**How it showed.** The call was cut short, and repeated. What another run had written on an erased checkpoint stayed in the session, though no read showed it.
Independent testing suspected it.

**The cause.** Checkpoints are erased before their writes ([W133](bug-W133-half-deleted-run.md)), and the second call found writes only by their own run.

**The fix.** It also erases the writes whose checkpoint is gone. A write that arrives after a prune says so in its header, so that it does not make the call take
a running thread over. An older saver ignores that field.

**Tests.** `test_a_repeated_erasure_leaves_what_a_single_one_does`, and its twin `test_a_write_that_came_after_a_prune_*`.

**The cost.** None.
