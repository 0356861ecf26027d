# H4005: many readers' snapshots of one session time out (open)

[An independent test of the core](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** Of 500 read-only handles that each took a snapshot at once, 120 succeeded, 378 were *unavailable* and 2 *in doubt* after 30 s, on three cores and with no fault. In turn, all took 2 s.

**Cause.** `list_snapshot` wants the exact count of snapshots taken, so one of all requests in flight wins. The others pause and try again. Only calls of one handle are lined up.

**Proposed cure (untried).** Accept any count that is no older than the last removal of a snapshot, and merge edits as for [H4004](bug-H4004-drops-side-by-side-end-in-doubt.md).

**Test.** `test_many_readers_take_a_snapshot`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
