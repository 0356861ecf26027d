# W28: a copy that was cut short passed for a thread

**How it showed.** A worker was killed in `copy_thread`, and the target then gave turn 10 of 100 as its latest state. Found by independent
testing of the clients, on `0f9f5e8`.

**The cause.** The history is copied from its oldest block on, and nothing marked the copy as complete.

**The fix.** The copy's first block has the name "copying" until the last is stored. A thread with that name raises *unavailable*,
and can be deleted.

**Tests.** `test_a_copy_that_was_cut_short_does_not_pass_for_a_thread`.

**The cost.** A copy writes one block twice. No other attempt was made.

**What further testing found.** The first fix let one unfinished copy fail `delete_for_runs` and `list(None)` for all threads.
They now leave it out. Test: `test_an_unfinished_copy_does_not_stop_calls_on_other_threads`.
