# L843: a rollback to a snapshot of 0.2.0 did not bring working sessions back

**Found by** an independent test of the real programs, by a model.

**How it showed.** A session compacted between the snapshot and the upgrade. After a rollback it was lost, and since [the safeguard](../../decisions/rollback/rollback-safeguard.md) it was held back.

**Cause.** The extent that the snapshot names had gone, and the slots that 0.2.0 made know neither their code nor the drops before them.

**Fix.** Such a slot notes both in its vote when its node reads the manifest after the upgrade. It is then joined like a copy that 0.3.0 made. A second such test
showed that the copies of 0.2.0 lack their final mark as well, so they note that too.

**An option that lost** (reasoned). The command could guess the code from the snapshot's. But it could not tell a dropped extent from a lost one.

**What stays.** A session whose nodes had no room for the note may be held back, with nothing freed. For one that 0.2.0 also recovered, see [L849](bug-L849-recoveries-of-0.2.md).

**Cost** (reasoned). About 20 bytes in each such slot.

**Tests.** `Census.FindsAnExtentThatWasMadeWithoutALineage`, `test_a_snapshot_of_that_release_is_followed_through_its_reboots`.
