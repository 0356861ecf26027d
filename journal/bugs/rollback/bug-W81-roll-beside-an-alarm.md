# W81: one node with the alarm of a restore made a later session *lost*

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

**How it showed.** Random history 8100279 failed as *snapshot* on `72866c4b`. After a restore of etcd, five nodes of fifteen ran with the alarm, and had not been
told to trust it. They took slots of new extents. A resume that came between a roll and its seal was told that the session was lost for good, and should be recovered.
Nothing was lost. One such node is enough, for example one that was down during the restore and started by itself.

**The cause.** A node with the alarm says of every closed mark that it was closed before a restore. It must, because the operator may switch to another snapshot, and it
would not notice. A round ended at its first majority, and one such vote in it made the session *lost*, although other majorities had none.

**The fix.** A round of promises or peeks sets such votes aside. It counts them only once the other slots cannot make a majority, or are silent.

**Why it is safe.** The round ends as it would have if the network had delivered those votes last. A roll that was chosen before a restore has such a vote in every majority.

**What that left.** If half of the slots had the alarm, the answer was still *lost* until the roll was sealed, and nobody would seal it. It stayed so even
after those nodes had been told to trust etcd. A deletion's mark was taken for a loss in the same way.

**The second fix** ([R8](../../../docs/internals/protocol.md#r8)). The nodes cannot vouch, but etcd can. A node with the alarm says so when it agrees to a slot, and the gateway
then records etcd's id in the extent. A caller that meets such doubts reads the manifest linearizably, as it did before. If etcd still has that id, and has reserved the successor
that the mark names, the caller goes on with the votes that it has.

**Why that is safe.** A restore gives etcd a new id, so none has happened since the extent was placed, and its marks are younger than that. An operator may use the same token twice.
The successor is then still one that the snapshot has reserved, so the session is as it would be in a snapshot taken just after the seal. Only drops that were made in that successor are not
repeated then, so some blocks may read as *lost* where the whole session did before.

**Options that lost.** If a node vouched for marks that it closed during its alarm, a second restore could make a session silently shorter. If it took no new slots, every node that was
overlooked would cost a rack. Answering *unavailable* during the alarm would only have put the false *lost* off until `trust_catalog`.

**A history that only looked the same.** In history 9101587 of `69e8d8b5`, a recovery sealed into a successor that the session had left before the restore, and then ran out of time. The next resume
rightly said *lost*, but the checker took the recovery for complete. It now remembers the successors that a snapshot had reserved. In history 8200011, such a successor had
been closed by a recovery that failed before the restore.

**Tests.** `RollBesideAnAlarm.*`, of which two are twins with a second restore, `UndoneRoll.IsNotFollowedIfOnlyAMinorityMissedIt`, and `spec/doubting.pml`.

**The cost** (reasoned). After a restore, a true *lost* may wait for a silent slot, if that could complete a majority without such votes. An extent on a node with the alarm takes ten more
bytes. The last release ignores the three new fields, and answers *lost* as before.
