# H8: a cluster full of small sessions could not resume them

**How it showed.** Resumes and deletions failed in a full cluster. Found by the outside review of `0f9f5e8`.

**The cause.** A vote grows at a session's first resume. The hole that it left was too small for the next session's, so each took
new memory from a reserve of fixed size.

**The fix.** A holding's entry is padded from the start to the size of its largest usual vote. Each new version fits the hole that
another has left. Moving entries together would not have been enough, since their sum grows.

**Tests.** `test_a_full_cluster_can_be_resumed_and_its_sessions_deleted`,
`Store.WhenFullOfSlotsTakesTheLargestUsualVoteInEachOfThem`.

**The cost.** Up to 120 bytes for each slot (reasoned). The padding is a new field, which older builds ignore. Slots that an older
build wrote grow once, at their next vote.

With names of 37 bytes, a slot measured 96 bytes more, so a session of one tiny block takes 368 bytes of a node in place of 272. The test of
[L27](../rollback/bug-L27-restore-of-full-nodes.md) fills its nodes with such sessions, so its arenas grew by just as much.
