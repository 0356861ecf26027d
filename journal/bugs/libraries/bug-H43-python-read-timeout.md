# H43: Python's `read` could take twice its timeout

**How it showed.** A `read` with a timeout of 4 s failed after 7 s. The block had grown since the read-only handle last heard of
it, and the nodes were slow. Found by the independent audit of the promises, on `402dff7`.

**The cause.** `read` waits for the listing, tries with the size that the handle knows, and then tries again with the true one.
Each step had the whole timeout.

**The fix.** The steps share one deadline. No other call of the Python package has several steps under one timeout.

**Tests.** `test_a_read_ends_by_its_timeout`.

**The cost.** None.
