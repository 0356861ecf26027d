# H903: a disk's index outgrew its room

**Found by** the project's CI, in one run of four.

**How it showed.** On file systems of exactly their `disk`, two nodes stopped with "No space left on device" while they wrote their index.

**Tracing it.** The first guess was that a start does not punch lent pages again. But it does, and the test restarts nothing. Sampling the
folders every 2 ms, on larger file systems, put every peak just after the truncation and none in the filling. The folder then had logs and tables of 5 MB each, where 64 KiB is usual.
In 3 of 12 runs it passed its 32 MiB, and reached 33.8 at most.

**Causes.** [Borrowing space](bug-S602-H607-the-index-had-a-fixed-share.md) allowed two bytes for each byte of the index, which is too few in two ways.

- A release writes its record again, with the whole header. So one commit can hold a copy of every header, and RocksDB has a third while it turns its log into a table.
- RocksDB stops writes at a number of files that await compaction, whatever their size. Large commits in a row so pile up without a bound in bytes.

Reading the code showed a third. A commit punched the pages that it lent on one thread, while another already wrote the index.

**Fix.** Headers and states borrow three bytes for each, as much as the index's own share always had. Fragments are written only once, and keep two. Before a commit the drive
measures the index's files, and compacts them first if the commit and the copying of it would not fit. Space changes hands before either side writes. The peak is now 27.2 MiB in 8 runs.

| Option that lost | Why |
|---|---|
| Three bytes for fragments too | One of nearly 2 KiB would cost more than a page |
| Split a large commit | A reply could reveal half of a release, or the node's loop would wait for its disk |
| Mark a release with a key of its own | 0.3.0 would misread it, and votes are written again as well |
| Lower RocksDB's limits for stopping writes | They count neither its logs nor the loan, and would slow every disk |

**Cost.** A disk that is full of nothing but headers holds a third fewer, and a quota charges headers accordingly. A slot stores one more sum, which 0.3.0 ignores.
A commit that waits for compaction can make a large disk count as stalled meanwhile. That was not measured.

**Tests.** `DriveSpaceWith.LastsWhenOneCommitChangesEveryRecord` fails every time without the third byte, and `DriveSpaceWithLateDeletions.LastsWhenCommitsComeFasterThanCompaction` without the wait.
No test shows the order of the two threads. `test_a_node_stays_within_the_size_of_its_disk` is the original.

## A fourth copy (H2020)

**Found by** CI, where the second of those tests failed once. 200 repeats under load passed.

**Cause.** RocksDB begins a compaction as soon as a log has become a table, and deletes that log afterwards, on the other thread. If that thread waits for a core, the log, the new table,
the old tables and the compaction's output are all there at once. With each deletion of a log delayed by 150 ms, the test failed in both of two runs, with CI's very messages. Late deletions of tables did no harm in one run.

**Fix.** When a commit lacks room, the drive turns automatic compactions off, flushes, and waits for the deletion before it compacts. RocksDB rewrites its small file of options twice for that.

**Lost** (reasoned): one thread for flushes and compactions, since a long compaction would stall the writes of every large disk.

**Test.** The same one has a second case, in which `unlink` is late. It fails without the fix.
