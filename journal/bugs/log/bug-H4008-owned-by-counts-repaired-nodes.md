# H4008: `owned_by` counts dead nodes whose data was repaired long ago (open)

[An independent test of the core](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** On 22 racks, two nodes died and repair finished. Three racks then failed. Every session opened, but `owned_by` was *unavailable* until nodes were forgotten. Among thousands of nodes, five dead ones in five racks are the usual state. No answer is wrong.

**Cause.** `owner_service.cc` counts every silent member that is not forgotten, also one that has long had no vote.

**Proposed cure (untried).** Leave out a dead member once the stewards report that no open extent names it.

**Test.** `test_a_search_works_with_three_racks_down`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
