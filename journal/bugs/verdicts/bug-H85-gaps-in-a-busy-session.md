# H85: in a busy session, a block without a header was *unavailable* and not *lost*

**How it showed.** `shardkeep-sim --histories --seed 560068` failed as *verdict*. A minute after all faults had ended, a read of a
lost block still took its whole timeout and ended as *unavailable*. No data was at risk, and no answer was wrong.

**The cause.** The block lies behind a gap, so the read first lists headers, and waits 3 s for the silent holders (`FillGaps` in
`catch_up.cc`). It then reads the manifest. The whole wait began again if the list of extents had changed, and half of it if the
revision had, although the change was to extents without a gap. So a session that rolled every few seconds never got its verdict,
and could not be opened either.

In that seed the read seems to keep this going by itself, since the rolls come every 3.05 s. Each new attempt lets the idle owner
learn of the last roll, its compactor moves a block into the new extent, and that extent is rolled 1.6 s later. Why it is rolled, and
why repair moves slots to and fro after each roll, has not been traced. The extents with the gaps do not change.

**The fix.** A listing starts again only if the session was recovered, or an extent with a gap was sealed or dropped. It waits longer
only if such an extent has changed since the last look-up. This is safe because only the holders of those extents can have the missing
headers, and a read still confirms the mark before its verdict. Repair that never stopped changing those very extents would still delay it.

**The cost** (reasoned). If a hidden block is overwritten while a read waits for its header, a roll no longer ends that wait early, so
the read may take the full 3 s, as it always did without a roll. Each look-up copies the manifest once.

**Tests.** Three cases of `GapInABusySession.*` fail without the fix: the owner's read, an observer's read, and an open. The controls
show the verdict without rolls, and that a block which is overwritten during the wait is read.

**A failed attempt.** The first version still wanted the same list of extents for the early end, when every holder has answered. A resume
with a stale manifest then waited 3 s for nothing, which the campaign found with seed 700192. Both places now ask the same question.
