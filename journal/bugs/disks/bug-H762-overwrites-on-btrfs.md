# H762: on btrfs, overwrites ended nodes of a half-empty cluster

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With `disk` at 90% of a btrfs volume, about 500 overwrites filled the volumes, and two nodes of three ended.

**Cause.** btrfs copies on write, so allocating the file covers only the first write of each page.

**Fix.** A new file of fragments asks for writes in place. Fragments have their own checksums, so those of btrfs are not missed.

**What remains.** btrfs cannot change a file that has data. A disk that 0.3.0 made there needs a drain and an empty folder.

**Test.** `test_overwrites_stay_within_the_space_that_a_node_has_allocated`.
