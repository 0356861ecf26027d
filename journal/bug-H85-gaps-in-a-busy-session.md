# H85: in a busy session, a block without a header was *unavailable* and not *lost* (open)

**How it showed.** `shardkeep-sim --histories --seed 560068` failed as *verdict*. A minute after all faults had ended, a read of a
lost block still took its whole timeout and ended as *unavailable*. No data was at risk, and no answer was wrong.

**The cause.** The block lies behind a gap, so the read first lists headers, and waits 3 s for the silent holders (`FillGaps` in
`catch_up.cc`). It then reads the manifest. The whole wait began again if the list of extents had changed, and half of it if the
revision had, although the change was to extents without a gap. So a session that rolled every few seconds never got its verdict,
and could not be opened either.

In that seed the read seems to keep this going by itself, since the rolls come every 3.05 s. Each new attempt lets the idle owner
learn of the last roll, its compactor moves a block into the new extent, and that extent is rolled 1.6 s later. Why it is rolled, and
why repair moves slots to and fro after each roll, has not been traced. The extents with the gaps do not change.

**Tests.** Three cases of `GapInABusySession.*` are expected to fail: the owner's read, an observer's read, and an open. The controls
show the verdict without rolls, and that a block which is overwritten during the wait is read.

**A suggested fix,** which came too late to be tested fully. Only the holders of the extents with gaps can have the missing headers, so
`FillGaps` should ignore changes to the others:

- `reload` returns the newer view only if the session was recovered, or an extent with a gap was sealed or dropped.
- `reload` waits longer only if an extent with a gap differs from the last look-up, and not for every new revision.
- `check_holders` asks the same question as the first item, in place of `has_same_extents`. Without this, a resume with a stale
  manifest waits 3 s for nothing, as the campaign's seed 700192 showed.

With these 30 lines, the three cases, the history above and 300 seeds of the campaign passed. The planted bugs and the sanitizers were not run.
