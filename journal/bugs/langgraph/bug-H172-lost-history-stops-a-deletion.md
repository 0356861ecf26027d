# H172: lost history in one thread kept `delete_for_runs` from all later ones

**How it showed.** After three racks had died, a run in a new and intact thread could not be deleted. Every call raised *lost*. Independent testing found it, on `8134435`.

**The cause.** The call reads every thread, and stopped at the first record that is lost.

**The fix.** It goes on with the other threads, and names the damaged ones at its end. It must still fail, because a lost record may be the run's, and may return.
It cannot erase in a damaged thread, because a lost checkpoint may share values with the run. `prune` works there, and the call succeeds afterwards.

**Tests.** `test_lost_history_in_one_thread_does_not_keep_a_run_in_another`.

**The cost** (reasoned). The call waits for the verdict on each damaged thread.
