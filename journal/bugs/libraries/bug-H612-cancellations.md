# H612: a cancelled import was never freed

**How it showed.** A task that imported a session was cancelled, and its draft kept its memory for as long as the process ran. Found by an independent test of the real programs, by a model.

**The cause.** `except Exception` misses a cancellation and Ctrl-C. The importer discards its draft when it is destroyed, but the exception's traceback kept it alive.

**The fix.** The importer is now released however the call ends. By reasoning, awaiting the discard lost: on a silent cluster a cancellation would take a whole timeout.

Reading every other handler in the package found three more.

- Cancelling an import or export whose pipe had stalled blocked the event loop, which waited to close the file. Another thread now does that, and opens a pipe too.
- Ctrl-C in `copy_thread` left a target that raised `Unavailable` until it was deleted. It is now emptied, as after an error, or completed if its last write had begun.
- Ctrl-C in a call of `ChunkStore` could return while its other threads still used the caller's buffers. It now waits for them, at most until their deadline.

**Tests.** `test_cancelled_import.py` and `test_interruptions.py`.
