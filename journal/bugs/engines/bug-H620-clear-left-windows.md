# H620: SGLang's `clear` left the pages of sliding windows

**How it showed.** After an update of the weights and a clear, the old windows were still in the cluster, and were loaded. Found by an
independent test of the real programs, by a model.

**The cause.** Each pool has a second space for its windows, and only the first was cleared.

**The fix.** Both are. It costs one more listing for each pool.

**Tests.** `test_clearing_deletes_windows_too`.
