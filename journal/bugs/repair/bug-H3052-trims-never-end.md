# H3052: trims never end beside truncations (open)

An independent test of background work beside busy sessions, by a model, found it on `39d4699b`.

**How it showed.** On drives that were limited to 20 MB/s, an owner with a critical window took back its last block twice a second. Its session of 0.4 GB still took 1.5 bytes a byte after 77 s, and had caused 18 GB of reads, while `status` called repair idle. Without truncations it took 1.25 after 6 s.

**Cause.** `Steward::protect` ends a pass that has been acting for 2 s, once for each truncation. A trim first verifies the surplus blocks on all slots, and keeps no progress.

**Proposed cure (untried).** Answer the window's question beside a running pass, or trim in short steps.

**Test.** `test_blocks_that_have_left_the_window_give_their_space_back`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
