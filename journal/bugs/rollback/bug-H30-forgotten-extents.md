# H30: extents that a restored etcd had forgotten were never freed

**How it showed.** After the documented restore and `recover`, a session of one byte kept 18 MiB, and a drain never ended. Found
by independent testing, on real processes.

**The cause.** A holding beyond the open extent's position was kept because it might still be published, even one that had been
used.

**The fix.** Such a holding is garbage if it was used before the proof was asked for, the proven manifest neither has nor reserves
its extent, and that manifest counts more recoveries than the slot has heard of.

This is safe because nobody uses an extent before etcd has reserved it. A later proof that lacks the reservation shows that it was
forgotten, and only a reserved extent can enter the log. The count of recoveries keeps the holding for a salvage until the
operator has recovered the session, and keeps every slot that is the evidence of a forgotten recovery. A node that does not trust
the restored etcd gets no proof at all.

**A hole in that fix.** If the restore also forgot a recovery, the slots and the manifest each counted one, though not the same one. Then 30
to 60 slots still held records 20 minutes after `recover` (simulated, eight seeds). Now a recovery in a cluster that has been restored
raises the count to the time in seconds, which is above every forgotten count.

The collector's rule is unchanged, and its safety does not rest on the clock. It frees only extents that the proven manifest can never name,
and the count rises only when the operator recovers the session. A wrong clock only keeps the memory for longer.

**An option that lost.** Taking the highest count from the survey would miss nodes that start after the recovery.

**Tests.** `test_newer_extents.py`, `UndoneExtents.*`, and `spec/undoing.pml`.

**The cost** (reasoned). Four more bytes in each Accept of a session that was recovered after a restore.
