# H982: a node insisted on a disk that it never had, or no longer had

**Found by** an independent test of [L952's fix](bug-L952-a-wrong-disk-dir.md), which caused it, by a model. It was never released.

**How it showed.** A node's first disk was refused, as too large for its drive or as another node's. It then started neither without `disk` nor at another path, and
advised to empty that folder, even if it was the other node's. A node whose disk had been taken away refused a new one at another path.

**Cause.** The note in `dir` was written before the disk had been accepted, and nothing ever removed it.

**Fix.** The note is written once the server has opened the disk, which is still before it serves or registers. A start without a disk removes it.

**Tests.** `test_a_disk_that_was_taken_away_is_forgotten` and `test_so_is_one_that_was_refused` fail without the fix.
