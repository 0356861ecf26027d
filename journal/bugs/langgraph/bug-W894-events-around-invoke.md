# W894: an answer went astray after another runnable's events had shown its question

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A runnable called `ainvoke`, and its own `astream_events` was closed at the event that showed "mail?". The answer to that went to "pay?", the node's earlier question. Found by an independent test of the real programs, by a model.

**The cause.** `ainvoke` never counted as a stream, so the thread had no record that a question might have been shown and not stored.

**The fix.** A run whose events are relayed is a stream, whoever reads its chunks.

**The cost.** Two more appends for such a run.

**Tests.** `test_the_answer_to_a_question_that_only_an_event_has_shown_goes_to_no_other`.
