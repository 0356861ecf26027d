# H734: an inherited saver failed once on each thread after a fork

**How it showed.** A forked worker got `Invalid` at its first call on each thread that its parent had used. Found by an independent test of the real programs, by a model.

**The cause.** The client connects again after a fork, but the saver kept the parent's handles.

**The fix.** A handle notes its process, and another process makes a new one. Retrying after `Invalid` would have left the handle's lock, which the parent may have held.

**Tests.** `test_a_forked_worker_continues_a_thread_that_its_parent_has_used`.

**The cost.** None.
