# H32: an interrupt that was answered at once fenced a lone worker

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** With the default `durability="async"`, a worker that resumed as soon as its stream showed an interrupt got
*fenced*, nearly every time. Nothing was lost or wrong, and a second try succeeded. Found by independent testing of the fix for
W19. It was there before that fix.

**The cause.** LangGraph streams the interrupt while the checkpoints before it still wait in its own queue. The answer's run read
an older state, and the first run's next write then overtook it.

**The fix.** A run or an update now waits, before its first read, for the checkpoints that the saver's other runs on that thread
have queued (`_queues.py`). It waits only for what is queued at that moment, and for at most the client's timeout. The rules of
fencing are unchanged, so the wait cannot cause a wrong state. LangGraph does not show its queue, so the saver takes it from a
private attribute of the run's loop. If a later release renames that, the error returns and the tests fail.

No saver can help in two cases, in which the stream must be read to its end first. With `durability="exit"`, LangGraph has not
even queued the checkpoint yet. And another process cannot see this one's queue. These are then two runs at once, and the one that
is overtaken is *fenced*, as promised. LangGraph's own `InMemorySaver` does not take such an answer either, and reports nothing.

**Tests.** `test_an_interrupt_may_be_answered_before_its_checkpoint_is_stored`, and the cases of
`test_a_lone_worker_may_answer_an_interrupt_when_it_sees_it` with `async`. In 600 more such conversations, none failed.

**The cost.** A run that starts beside another on the same thread waits for that one's queued checkpoints (reasoned).
