# H32: an interrupt that is answered at once fences a lone worker (open)

**How it showed.** With the default `durability="async"`, a worker that resumes as soon as its stream shows an interrupt gets
*fenced*, nearly every time. Nothing is lost or wrong, and a second try succeeds. Found by an independent tester of the fix for
W19. It was there before that fix.

**The cause.** LangGraph streams the interrupt while the checkpoints before it still wait in its own queue. The answer's run reads
an older state, and the first run's next write then overtakes it.

**The fix.** There is none yet. The saver cannot see LangGraph's queue, so it cannot wait for it. Letting the answer go on would
apply it to the older state. Reading the stream to its end first avoids the error, and so does `durability="sync"`.

**Tests.** `test_an_interrupt_may_be_answered_before_its_checkpoint_is_stored`, which is expected to fail.

**The cost.** None so far.
