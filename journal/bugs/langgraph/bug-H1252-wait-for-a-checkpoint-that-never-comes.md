# H1252: a run waited 30 s for a checkpoint that never came

**How it showed.** A thread's first input was a `Command`. Its next run on that saver slept for the client's timeout, in 9 of 9 cases. Found by
a model's independent test of [the thin saver](../../decisions/langgraph/thin-saver.md), before its release.

**The cause.** The saver took writes on an unknown checkpoint for proof that this was queued. In a new thread, LangGraph puts a `Command`'s
writes on an empty checkpoint that it never stores.

**The fix.** A `Command` always writes where its run begins, so that checkpoint is never waited for.

**Tests.** `test_no_run_waits_for_the_checkpoint_that_a_new_threads_command_writes_on`.

**The cost.** None.
