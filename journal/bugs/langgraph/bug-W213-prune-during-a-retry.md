# W213: a prune ended a run while its write was tried again

A run failed as *in doubt* in a healthy cluster while another worker pruned its thread. No data was lost. Independent testing
saw it in 11 of 265 runs whose tasks' writes were delayed by up to 0.3 s, and in none without that delay.

**The cause.** A prune takes the thread over, so a late write ends in doubt. The next try reads that record to learn who wrote last, and
the prune erases it meanwhile. The read raises `NotFound`, after which `Hold.write` did not try again, though `Hold.read` would.

**The fix** counts `NotFound` as a contest in `Hold.write`. None of 200 such runs then failed.
Each try opens the thread anew and asks whether the write is allowed before it creates anything, so a deleted thread stays deleted.
The tries end after 10 s, as in any contest.

**Tests.** `test_a_prune_does_not_end_a_run_whose_writes_were_in_doubt` and `test_the_next_try_does_not_bring_back_a_deleted_thread` fail without the fix.
