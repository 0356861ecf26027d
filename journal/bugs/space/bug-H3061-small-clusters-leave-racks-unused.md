# H3061: a small cluster does not make use of the racks that answer (open)

A census of tests that fail now and then, by a model, found it on `39d4699b`. A check of the admitted faults added the creates.

**How it showed.** A node that was silent for 0.5 s was left out of a new session for good, which then took more bytes for each byte. Tests that count fragments failed so in 6 of 18 runs with paused processes. And nine racks with one down, or eleven with three, created no session.

**Cause.** Repair does not roll an extent only because a wider code has become possible. A create does not use the code for eight racks, which repair has.

**Proposed cure (untried).** Roll and encode such an extent again once the rack answers, and let creates use the code for eight.

**Tests.** `test_a_small_cluster_*`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.
