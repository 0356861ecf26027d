# L3008: a cancelled export spoiled the next one into the same file

An independent test of the clients, by a model, gave an asyncio export a timeout, rewound the file and exported again. The second call succeeded, and its file could not be imported: in 11 to 14 of 40
rounds with a plain file, and always with a slow one.

**The cause.** A cancellation does not stop the thread of `asyncio.to_thread`, which went on writing blocks into the caller's file. A cancelled import read on in the same way. And if the pool could
not start a thread, the call raised with its step still queued.

**The fix.** Each step is an `Errand`, which exists before any pool knows of it. A call that ends early calls it off, and a step that has begun stops after its current write. If the file can be
rewound, the cancellation waits for that. It looks every millisecond, since waiting in another thread would need a thread that may not be there. It waits for a path's commit likewise, where it
used to block the event loop.

The first fix trusted `seekable()`. An independent test, by a model, found that it raises for a member of a streamed tar (H4141), and is true for gzip over a stalled pipe (H4142). A file's descriptor now goes first, and an
error counts as *no*. `test_a_session_is_imported_from_a_streamed_archive` and `test_a_cancellation_does_not_wait_for_a_pipe_behind_gzip` show both.

**What it cost.** A cancellation takes as long as one write or read of the file. It does not wait for a pipe or a socket, which may stall for good. An export to a path that is cancelled during its commit still replaces
the file, with a whole export.

**Tests.** `test_a_cancelled_transfer_ends_after_its_last_use_of_the_file` and `test_an_export_that_found_no_thread_writes_nothing_later`. Both fail without the fix.
