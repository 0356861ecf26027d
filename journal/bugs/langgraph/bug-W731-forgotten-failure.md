# W731: a failed save was forgotten, and an answer approved another draft

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** In a subgraph, a write to a `DeltaChannel` was refused, and the next node asked. `invoke` returned that question, the answer ran the first
node again, and went to its new result. Found by an independent test of the real programs, by a model.

**The cause.** The saver refused a question after a failed save. But any checkpoint cleared the failure, even an older one that was stored later.

**The fix.** That of [L732](bug-L732-hidden-failure-of-a-subgraph.md): the subgraph raises its failed save itself. Clearing a failure only at a later
checkpoint would have left the other ways in which a subgraph ends.

**Tests.** The cases with a question of `test_a_run_raises_however_the_subgraph_ends_whose_save_has_failed`.

**The cost.** None.
