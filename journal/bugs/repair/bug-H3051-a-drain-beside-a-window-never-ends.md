# H3051: a drain never ends beside a long session with a window (open)

An independent test of the limits of size and count, by a model, found it on `39d4699b`.

**How it showed.** A session had 300,000 blocks, `critical_last=2` and 3,000 appends a second. Its data was copied, but no slot left the node in 120 s, and `status` blamed nodes that all answered. The drain ended 16 s after the owner paused, and took 9 s without a window. A test of background work saw the same beside a session on disks that was truncated twice a second.

**Cause.** Ending a move needs a notice on the extent that was open when the pass began, and a swap at that pass's revision. Both fail if a pass outlasts the time between rolls. A truncation ends the pass after 2 s, as in [H3052](bug-H3052-trims-never-end.md).

**Proposed cure (untried).** Let a clearance outlast routine rolls.

**Test.** `test_a_drain_ends_while_the_owner_appends`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
