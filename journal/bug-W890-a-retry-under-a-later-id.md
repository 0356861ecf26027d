# W890: a retry asks under the id of a later call (open)

**How it shows.** A node with a `RetryPolicy` calls one task twice, to ask "look?" and "pay?". After an error, its retry shows "look?" under the id that "pay?" has in the next run. Even a named answer then approves "pay?".
Found by an independent test of the real programs, by a model. LangGraph's own savers and 0.3.0 do the same.

**The cause.** LangGraph goes on counting a node's calls through its retries.

**The fix.** None yet, and none was built. The saver would have to demand an equal value of any question that a retry has asked, and hand out named answers itself. [W889](bug-W889-questions-side-by-side-in-one-task.md) needs the same.

**Tests.** `test_a_retry_does_not_ask_under_the_id_of_a_later_call`, an expected failure.
