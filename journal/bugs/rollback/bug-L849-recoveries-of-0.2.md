# L849: a rollback held back a session that 0.2.0 had recovered after the snapshot

**Found by** a model, which reasoned it from the fix of [L843](bug-L843-snapshot-of-0.2.md).

**How it showed.** `accept-restore` named the session, and only a `recover` that gave up all writes after the old recovery brought it back.

**Cause.** A slot of 0.2.0 notes the manifest's count of recoveries at the upgrade. That is above the snapshot's, and no slot has a past that bridges the two.
Nor does any vote have the mark at which that recovery sealed its extent.

**Fix.** Such a note proves that the extent was in the log at the upgrade, so it is joined although its count is higher. A slot of a sealed extent whose vote is still open
notes the manifest's final mark too. That counts only if a later extent is joined, since an idle session would otherwise be listed as cut short.

**An option that lost** (reasoned). The highest vote could stand for the cut. But a forced recovery may have done without it, which is [L603](bug-L603-rollback-revives-a-write.md).

**Cost** (reasoned). About 40 bytes in each such slot.

**Test.** `test_it_is_followed_whatever_that_release_did_between_two_failures`.

**That test failed once in CI,** with a block *lost* before any rollback. It wipes two of three nodes at a tolerance of 1, and took for granted that the third has every
block. But two copies acknowledge a write. With the third node paused during the writes, 0.2.0 itself calls 16 sessions *lost*, before the upgrade. So the test
now waits until repair counts three copies of every block, and all its assertions stand. With the pause, it then passed 16 of 16 runs. Two options lost: accepting *lost*
as a session's contents, since a rollback holds such a session back, and waiting for the margins without their count, which failed 1 of 10 runs.
