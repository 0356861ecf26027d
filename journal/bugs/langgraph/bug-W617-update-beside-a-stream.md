# W617: after an update beside a stream, an answer went to an earlier question

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A stream answered "a", `update_state` overtook it, and it showed "b". The answer to "b" went to "a". Found by an independent test of the real programs, by a model.

**The cause.** Any other writer's checkpoint ended an open stream in the log. But an overtaken stream can still show a question, and an update asks none.

**The fix.** Only the checkpoint of another run of the graph ends a stream. An update's writer begins with "u", so the names tell them apart. After
an update, an answer is checked against the questions of the checkpoint that was updated. Never ending an overtaken stream lost, by reasoning:
one dead worker would keep bare answers at breakpoints out for ever.

**Tests.** `test_the_answer_to_a_stream_that_an_update_has_overtaken_is_refused`, and `test_random_chats.py`.

**The cost.** After a stream's death, an update no longer lets bare answers in again. The next question does. An update by 0.3.0 still ends a stream.
