# W705: `status` promised that disks without some of their files outlive a power cut

**Found by** an independent test of the real programs, by a model.

**How it showed.** The index's `*.log` files were removed, or the file of fragments was truncated. `status` went on saying that every
session outlives a power cut, and they did not.

**Cause.** [W604's check](../operating/bug-W604-removed-disk-goes-unnoticed.md) looked at two names, and at no size.

**Fix.** A thread asks RocksDB once a second which files it needs. Each of them, and the file of fragments, must be the file that it was,
and no shorter. A file counts only if it is listed both before and after the look, because compaction deletes files all the time. A start
that finds the file of fragments short drops what lay beyond its end, so that repair need not wait for the scrubber.

The first version missed a log that was truncated, because the next write brought it back to its length. So the log's size is also
taken before and after each commit.

**Options that lost.** inotify cannot tell RocksDB's own changes from a stranger's. A wrapper around RocksDB's file system could, but it
would have to follow every call of every version.

**Cost.** A thread, a stat of each table every second, and two for each commit. Bytes that are overwritten in place are corruption, and
only reads and the scrubber find those.

**Tests.** The seven new cases of `test_removed_disks.py` fail without the fix. `ReadErrors.AreNotNeededToLearnThatTheFileWasCutShort` covers the start.
