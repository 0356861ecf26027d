# W81: one node with the alarm of a restore made a later session *lost*

**How it showed.** Random history 8100279 failed as *snapshot* on `72866c4b`. After a restore of etcd, five nodes of fifteen ran with the alarm, and had not been
told to trust it. They took slots of new extents. A resume that came between a roll and its seal was told that the session was lost for good, and should be recovered.
Nothing was lost. One such node is enough, for example one that was down during the restore and started by itself.

**The cause.** A node with the alarm says of every closed mark that it was closed before a restore. It must, because the operator may switch to another snapshot, and it
would not notice. A round ended at its first majority, and one such vote in it made the session *lost*, although other majorities had none.

**The fix.** A round of promises or peeks sets such votes aside. It counts them only once the other slots cannot make a majority, or are silent.

**Why it is safe.** The round ends as it would have if the network had delivered those votes last. A roll that was chosen before a restore has such a vote in every majority.

**What is open.** If the slots that answer and have no alarm are fewer than a majority, the answer is still *lost*, until the roll is sealed. Nothing is freed, but a recovery
would drop what was written since the roll. Two cures were considered and not built. If a node vouched for marks that it closed during its alarm, a second restore could make a session silently
shorter, which is worse. If it took no new slots, every node that was overlooked would cost a rack for new extents. Restarting those nodes with `trust_catalog`, as the alarm says, prevents it.

**Tests.** `RollBesideAnAlarm.*`, of which the last is an expected failure. `ForgottenRoll.IsNotFollowedIfOnlyAMinorityMissedIt` is their twin.

**The cost** (reasoned). After a restore, a true *lost* may wait for a silent slot, if that could complete a majority without such votes.
