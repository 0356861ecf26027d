# L3013: one passing EIO at a node's start made it delete its intact index

An independent test of what shardkeep assumes of its surroundings, by a model, found it in `39d4699b` with strace. If the `stat` of a table failed once on each of three nodes, all sessions were lost. A failed read of `node-id` made the node call the file damaged, and exit with the code after which its service gives up.

**The cause.** RocksDB reports a failed `stat` as corruption, and keeps the error only in its message. A C++ stream ends silently at a failed read. And any failure of `flock` was taken for another process's lock.

**The fix.** A corruption that quotes any error but ENOENT is *unavailable*. Damage must also show in two opens before the index is deleted. The node's small files are read with `read`, and only EWOULDBLOCK means that a folder is in use.

**What it cost.** A damaged index is opened twice.

**Test.** `test_sessions_come_back_once_the_error_has_passed`, which needs no tracer. A table that is a link to itself was tried first, and passed without the fix, since its `open` fails too.
With strace, EIO in each of the 183 calls that touch the files of a start lost nothing, and never ended the node for good.
