# L3017: a critical append beside dead racks does not outlive three more (open)

A check of the faults that the documents admit, by a model, found it on `39d4699b`.

**How it showed.** Three of 11 racks were dead, a critical append was acknowledged, and three more racks rebooted. The session could not be resumed. On 10 racks two reboots were enough, and 12 racks passed. Waiting 100 s before the append changed nothing. `status` gave the true margin, but the writer was not told.

**Cause.** The dead racks keep their places in the open extent's vote. Repair rolls to a narrower code only if that gains a vote (`node_search.cc`, `slot_assignment.cc`), and not if it only gains tolerance. With eight racks up, `forget` brought that roll about in one run.

**Proposed cure (untried).** Roll whenever that gains tolerance. With fewer than eight racks, refuse critical writes or add a code for seven. That costs 3 bytes a byte meanwhile, or availability.

**Test.** `test_a_critical_append_is_refused_or_survives`, in [tests/processes/open](../../../tests/processes/open). It showed in both runs on 0.4.0, and the control passed.
