# H619: a stream that was still being read was fenced

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A server read each chunk in a task of its own. A second request failed without changing anything, and the stream was fenced.
Found by an independent test of the real programs, by a model. A pool that served the second request on the stream's first thread did it too.

**The cause.** A stream counted as left if the task or thread of its first chunk had ended, or began another run.

**The fix.** Tasks and threads no longer count. A stream is left once it is closed or cancelled. While its reader is only away, its saves wait until
it is read again or the later run has fenced it. After the client's timeout it counts as left.

By reasoning, two options lost. Going by the latest chunk's task fails in the same way between two chunks. Counting only closed streams lets the
nodes of one that was merely dropped fence the next run.

**Tests.** `test_streams_that_are_read.py`.

**The cost.** A slow reader's saves may be delayed. A stream that is read again before the later run has stored anything can now win against it.
