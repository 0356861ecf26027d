# W4026: a snapshot that a rollback brings back without its extent is *lost for now* for ever (open)

[An independent test of the record of clients' requests](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** A session with `keep_last` rolled after the backup, so its old snapshot and that one's extent went. After the rollback the snapshot was listed again, and a fork of it succeeded. Both then answered *lost for now* with 14 of 14 nodes up, while `status` said that everything was readable (3 runs of 3). If no extent was dropped, they are *lost*, and `status` counts them.

**Cause.** `retrace.cc` takes the dropped extent out of the manifest, and leaves the snapshot that names it. Readers put an unknown ancestor in its place (`inheritance.cc`), which has no slots and so never gets a proof of loss. The steward walks only listed extents, and a fork's steward takes its base for whole.

**Proposed cure (untried).** Let retracing drop, and name, each snapshot whose extents are gone.

**Test.** `test_a_snapshot_that_returns_without_its_blocks_is_called_lost`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
