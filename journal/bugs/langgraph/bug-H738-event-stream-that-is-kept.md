# H738: a stream that was left fenced the next run

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A caller broke out of `astream_events` and kept it in a variable. Its next run raised `Fenced`. Nothing was lost. Found by an independent
attempt to break [H619's fix](bug-H619-stream-taken-for-left.md), by a model. Release 0.3.0 does the same. Since that fix, any stream that was left and then drained in the
background could also win against the next run, and the guide had been changed to allow it.

**The cause.** `astream_events` reads the graph's stream in a task of its own, so to the saver that stream was still being read. And any further read counted as proof that a
stream had not been left.

**The fix.** The saver watches LangChain's queue of events where there is one (`_reader.py`). If the thread or task that has a stream's last chunk begins the next run, the stream's saves wait for that
run however the stream is read. They are fenced if it changes the thread.

By reasoning, two options lost. Giving such a stream up at once, as 0.3.0 did, brings H619 back for a pool of threads. Making every stream whose reader is away wait for any later run
would let a second request beat a live stream that stores first.

**The cost.** The check at import now covers two private names of LangChain.

**Tests.** `test_a_stream_that_was_left_does_not_fence_the_next_run`.
