# W890: a retry asked under the id of a later call

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A node with a `RetryPolicy` called one task twice, to ask "look?" and "pay?". After an error, its retry showed "look?" under the id that "pay?" had in the next run. Even a named answer then approved "pay?".
Found by an independent test of the real programs, by a model. LangGraph's own savers and 0.3.0 do the same.

**The cause.** LangGraph goes on counting a node's calls of tasks and subgraphs through its retries.

**The fix.** That of [W889](bug-W889-questions-side-by-side-in-one-task.md): each try counts anew, and a question whose count differs from LangGraph's gets an id that no other has. In the next run
its answer goes to the call with the same count. If that call has its result already and does not ask, the answer is refused. To reset LangGraph's own count lost, by reasoning: a retry would then get the
first try's results, where it is meant to call again.

**The cost.** None beyond W889's.

**Tests.** `test_a_retry_gives_no_answer_to_another_call` and `test_a_retry_does_not_ask_under_the_id_of_a_later_call`.
