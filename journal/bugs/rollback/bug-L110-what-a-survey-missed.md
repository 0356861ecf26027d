# L110: three more ways in which a restore of etcd undid a forced change

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

The first two were known remainders of [L31](bug-L31-late-nodes-after-a-restore.md). The third was found while fixing [W81](bug-W81-roll-beside-an-alarm.md).
In each, a session opened after the restore as it had been before a forced recovery or deletion. The rules are in [R8](../../../docs/internals/protocol.md#r8).

**The deletion of a damaged manifest left no note,** because notes go by the session's id, which was unreadable. It is now noted by name, with the time. The
note ends the votes of a session of that name which was created before then. Such notes travel apart from the others, since a tenant can choose an id that gives any key.
Only a value that really is damaged leads to one. It is sent just before the value is removed, because a repeated request could not tell what was there.

Asking the slots for the id would not have helped when all of them are down. Comparing etcd's revisions in place of clocks fails too: a restored etcd uses them again, so the
note would end later sessions at every restore. Testing them for equality does work: see below.

**A new machine ended the wait for its predecessor.** Only nodes that were told to trust etcd waited for their survey before they had a predecessor forgotten. Now, in a cluster
that has ever been restored, any other node first asks all members whether one of them is still waiting. It does not need a complete survey of its own, or five racks
that are replaced at once years later would never be forgotten.

**Slots that a node took during an alarm were never checked.** They counted as younger than the restore. But a node with the alarm does not notice a second restore, and
so voted for them at once when it was told to trust that one. `trust_catalog` now makes every slot old.

**Why this is safe.** All three only make nodes wait, or end votes. Nothing is freed, so a session that was ended needlessly can be recovered whole. One that was really deleted may come back empty.

**What is left** is listed in L31.

**Tests.** `UndoneDeletionOfADamagedManifest.*`, `RecoveryAfterTheSnapshot.*NewMachines*`, `RecoveryAfterTheSnapshot.*MissedAnEarlierRestore`, and `spec/surveying.pml`.

**Cost** (reasoned). After a restore, a session may be *lost* until it is recovered if it took the name of a damaged one and its creator's clock was behind, or if such a deletion failed
and the good value was put back. In a cluster that was ever restored, a machine that replaces another causes one survey, and one every 5 s while others wait. A node that had the alarm
withholds all its votes for the seconds of its survey. The last release ignores the new fields, and a survey that it leads misses notes by name.

## Without a clock

**How it showed.** If the creator's clock was ahead by more than the session's age, the note by name took the session for a later one, and it opened after the restore.

**Fix.** etcd records at which revision each key was created. Damage to the value leaves that alone, and a snapshot keeps it. So the gateway sends a second note, with this
revision in place of the id. It ends the votes of the session whose key has exactly that revision. Manifests need no new field, so existing sessions are covered too.

The note with the time stays. It finds a key that somebody has removed and put back by hand, which changes its revision. Only that, together with such a clock, escapes both notes.

**Tests.** `UndoneDeletionOfADamagedManifest.*FarAhead`, its twins `*Spares*`, and `KvContract.AKeyKeeps*`, which runs on a real etcd too.

**Cost** (reasoned). Such a deletion takes two notes. A restored etcd may happen to create a session of the same name at the very same revision. That one is
*lost* after the next restore, until it is recovered.
