# L604: a compaction, a rolling reboot and a rollback lost a session

**Found by** an independent test of the real programs, by a model.

**How it showed.** `accept-restore` said "lost, as nothing is left of it". No node had failed, and all the data was there.

**Cause.** A drop was noted only in the votes of the extent that was open. Repair's copies have no votes, so once every node had rebooted or
been drained, the dropped extent looked like a lost one, and all after it was given up. The notes also failed beyond 64 ranges. And a copy
stated the session's count of recoveries at the time of copying, so an extent that was copied after a recovery no longer joined its neighbours.

**Fix.** Every new slot and every copy has the manifest's missing positions in [its past](../../decisions/rollback/pasts.md), and notes leave out what that has. A copy
states its extent's own count. A session is never said to have nothing left while some node has a record of it.

Copying the notes along with a slot lost (reasoned): a rebooted node has none to give.

**Cost.** See [the pasts](../../decisions/rollback/pasts.md#costs).

**Tests.** The `Pasts` suite.
