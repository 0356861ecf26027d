# L25: a restore of etcd brought back a dropped extent, as a gap

Found by an independent tester.

**How it showed.** A session was only resumed and read after the snapshot. After the restore, its intact older blocks were *lost*.

**Cause.** The resume dropped an extent that was no longer needed, and its nodes freed the headers. The restored manifest named it
again, and a gap hides every block that it may have replaced (R9).

**Fix.** The open extent's slots note in their votes which positions the manifest lacks. After a restore, and before it votes again,
a node repeats those drops in etcd. It does so only if the manifest has the same open extent, so the records that made the
dropped one needless are in the same log.

**An option that lost.** Stepping over an extent whose holders all say `NO_SLOT` is unsafe. They say that too of one whose slots
have moved since the snapshot, and its blocks would then read as older versions.

**What is left.** A slot notes the latest 32 ranges of positions, and takes no note while its node is completely full, because
the note would come out of the reserve without which no session on that node can be resumed. One node of the open extent with
room is enough. `ForgottenDrop.LeavesNoGapIfTheNodesWereFull` is expected to fail.

**Test.** `RestoredEtcd.DoesNotBringBackADroppedExtentAsAGap`.

**Cost** (reasoned). A few bytes in the votes of sessions that have dropped an extent, and a read of etcd for each after a restore.
