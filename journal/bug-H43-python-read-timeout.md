# H43: Python's `read` can take twice its timeout (open)

**How it showed.** A `read` with a timeout of 4 s failed after 7 s. The block had grown since the read-only handle last heard of
it, and the nodes were slow. Found by the independent audit of the promises, on `402dff7`.

**The cause.** `read` first tries with the size that the handle knows, and then again with the true one. Each try has the whole
timeout.

**The fix.** None has been attempted yet. The steps should share one deadline, for which the handle must know its client's default
timeout.

**Tests.** `test_a_read_ends_by_its_timeout`, which is expected to fail.

**The cost.** None so far.
