# H738: an `astream_events` that was left fences the next run (open)

**How it showed.** A caller broke out of `astream_events` and kept it in a variable. Its next run raised `Fenced`. Nothing was lost. Found by an independent
attempt to break [H619's fix](bug-H619-stream-taken-for-left.md), by a model. Release 0.3.0 does the same.

**The cause.** `astream_events` reads the graph's stream in a task of its own, so to the saver that stream is still being read.

**The fix.** None was tried. The saver would have to look inside LangChain's queue of events too.

**Tests.** `test_an_event_stream_that_was_left_does_not_fence_the_next_run`, an expected failure.
