# L732: a run succeeded although a subgraph's checkpoint was not stored

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A subgraph's last save failed, and it ended by a hand-off to its parent or at a breakpoint. The run returned normally. The subgraph had
forgotten the turn, or ran a step again. Found by an independent test of the real programs, by a model.

**The cause.** LangGraph drops the errors of its background saves when a loop ends by an exception, and those two ends are exceptions. The saver made up
for that only for questions.

**The fix.** The saver sees each save that a loop queues. If one has failed, a loop that ends by any of LangGraph's own signals raises that error instead.
Refusing the parent's later saves lost, by reasoning: at a breakpoint there are none.

**Tests.** `test_a_run_raises_however_the_subgraph_ends_whose_save_has_failed`.

**The cost.** None.
