# H3035: a node with millions of records and small holes serves nobody for seconds (open)

An independent test of the limits of size and count, by a model, found it on `39d4699b`.

**How it showed.** Three nodes held two million small blocks each, and their free memory was in small holes. Beside appends of 1,000 bytes, another session's slowest read took 11, 6 and 2 s, against 0.02 s. With 400,000 records the stall was 0.16 s.

**Cause.** Each fragment that finds no hole calls `Store::pack`, which walks every record of the node. A batch does that for up to 256 fragments in one event.

**Proposed cure (untried).** Index fragments by their offset, or pack once for a whole batch.

**Test.** `test_other_sessions_are_served_beside_appends`, in [tests/processes/open](../../../tests/processes/open). In one run on 0.4.0 the slowest read took 8.5 s. The control failed while it filled the cluster, with *unavailable* instead of *full*, which looks like [H3055](bug-H3055-full-and-unavailable-are-mixed-up.md) and was not traced.
