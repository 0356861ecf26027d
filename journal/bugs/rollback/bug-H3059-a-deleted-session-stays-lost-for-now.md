# H3059: after a rollback, a deleted session stays *lost for now* (open)

An independent test of the operator's tools, by a model, found it on `39d4699b`.

**How it showed.** The snapshot caught sessions in the middle of a roll, and they were deleted later. `accept-restore --without-newer-nodes` called them lost, but `get` said *lost for now*, and `rm --lost` failed. Plain `rm` worked. In 3 of 4 other rollbacks, `rm --lost` also left 1 to 6 sessions.

**Cause.** The vanished manifest keeps its successors, which `end_verdict.h` takes for a roll that may come back.

**Proposed cure (untried).** Take the successors out of a manifest that is found to have vanished.

**Test.** `test_rm_lost_removes_the_sessions_that_were_deleted_since_the_snapshot`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
