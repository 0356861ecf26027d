# H752: a gap in a branch of release 0.2.0 could never be filled

**How it showed.** After an upgrade, 20 of 2,000 random prompts kept missing one chunk, and each store of it failed as *exists* at its timeout.
Found by an independent test of the real programs, by a model.

**The cause.** 0.2.0 appended late chunks behind later ones. A gap just behind such a chunk got a branch of its own, as
[W303](bug-W303-gaps-in-a-branch.md) has it, but the search looked only behind the chunks that were in order.

**The fix.** It looks behind every chunk whose successor the branch lacks. For branches that are in order, those are the same places.

**Tests.** `test_a_gap_behind_chunks_that_release_0_2_stored_late_can_be_filled`.
