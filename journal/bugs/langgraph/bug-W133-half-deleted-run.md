# W133: `delete_for_runs` failed as *unavailable* with half of the run erased

**How it showed.** The nodes paused during the call. It raised *unavailable*, which says that nothing has happened, but the thread had changed,
or could not be read at all. Independent testing of the connectors found it, on `69e8d8b`.

**The cause.** Each record is erased by a write of its own, and the error of one write was passed on for the whole call. The oldest checkpoints went
first, which left the latest without its ancestors.

**The fix.** Once anything has been erased, in any thread of the call, every error is *in doubt*. That holds for `prune` too, which used to raise
*fenced* halfway if a run took the thread over. The newest checkpoints go first, so a deletion that stops leaves the thread at an earlier step.

Further testing found that repeating the call left large values, and the first blocks of long records, in the session. No name led to them any more.
`delete_for_runs` now also erases values whose checkpoints are gone, and whoever takes a thread over empties all blocks that belong to no record.

**The option that lost.** A record that names all that is doomed would make the erasure atomic. But it needs memory, and these calls must work in a full cluster.

**Tests.** `test_an_erasure_that_is_cut_short_is_in_doubt_and_leaves_whole_checkpoints` and `test_a_repeated_erasure_leaves_none_of_the_bytes`.

**The cost.** None.
