# H4002: a deleted parent keeps all its headers while one child lives (open)

[An independent test of the core](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** A parent with one block was forked, appended 100,000 blocks of 100 bytes, and was deleted. After 200 s, `usage` was still 351 of 366 MiB, for a child of 6 bytes (2 runs). If the parent was truncated first, its room came back in seconds.

**Cause.** Only an owner's compactor drops extents. `retire` leaves them all, and the steward releases only fragments.

**Proposed cure (untried).** Let a retired manifest that does not spare drop each sealed extent that no snapshot needs.

**Test.** `test_a_deleted_parent_keeps_only_what_its_child_needs`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
