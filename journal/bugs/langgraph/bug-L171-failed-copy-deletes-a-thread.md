# L171: a failed `copy_thread` deleted another worker's thread

**How it showed.** A copy waited for lost history, while another worker took a turn on its target. Or it was paused, while another worker deleted the unfinished copy
and began again. When the copy failed, the other worker's thread was gone. Independent testing found it, on `8134435`.

**The cause.** A failed copy deleted its target by name ([W10](bug-W10-copy-of-a-running-thread.md)), whoever had that name by then.

**The fix.** It truncates the target through its own handle, which is fenced if anybody else has written there or deleted it. The call is then *in doubt*.
A copy that may have been complete is left alone, because a reader notices changes only by the session's length.

**Tests.** `test_failed_copies.py`.

**The cost.** A failed copy leaves an empty session, which reads as no thread, and which the next copy or run uses.
