# H761: on XFS a node started only once

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With `disk` at 70% of an XFS volume, every node refused its second start with "No space left on device".

**Cause.** Each start allocated the whole file again, and XFS demands free space even for a range that is allocated.

**Fix.** A start allocates only what lies beyond the file's end.

**Cost.** A sparse copy of the file is no longer filled in.

**Test.** `test_nodes_start_again_on_their_disks`.
