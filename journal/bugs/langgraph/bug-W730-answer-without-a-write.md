# W730: `invoke(None)` gave the last answer to the next question too

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A subgraph's node took a bare answer, and either handed off to its parent or failed to store its writes. The run then stopped, and
`invoke(None)` approved the next question, which nobody had seen. Found by an independent test of the real programs, by a model.

**The cause.** A stored bare answer counted as spent only if a later write showed that, and here there was none.

**The fix.** That of [W616](bug-W616-repeated-answer.md): a stored answer goes only to a question that was asked. Nor does it pass a breakpoint, as a new one may.
Counting later checkpoints as evidence too would have covered only this case.

**Tests.** `test_an_answer_that_no_write_shows_as_taken_does_not_go_to_the_next_question`.

**The cost.** None beyond W616's.
