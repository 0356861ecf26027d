# W618: after a value that could not be serialised, an answer went to an earlier question

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A stream showed "b" though the checkpoint under it had failed with a `TypeError`. The answer went to "a". Found by an independent test of the real programs, by a model.

**The cause.** Only a `shardkeep.Error` was noted as a failed save, so the stream was closed as if all its questions were stored.

**The fix.** Any exception is noted. That alone would miss a save that fails in a wrapper or is cancelled, so a stream that has asked also stays open
unless each checkpoint that it queued has ended well.

**Tests.** `test_an_answer_is_refused_whatever_kept_its_question_from_being_stored`.

**The cost.** None, beyond the refusal.
