# L66: a restore of etcd undid a forced deletion

Found by following a lead from the review of [L20](bug-L20-restore-undoes-a-recovery.md).

**How it showed.** A session was deleted by force while most of its nodes were down, and its name was used again. After a restore, the
name opened as the deleted session, without a sign that anything was wrong.

**Cause.** Only etcd knew of the deletion. The slots that were up had been freed, and the others were still a majority.

**Fix** ([R8](../docs/internals/protocol.md#r8)). The gateway tells one node in each of as many racks as the smallest extent has, which is
more than a survey may leave out. They note it in their folders as a count of recoveries above the manifest's. The survey after a restore
collects those notes, and the old slots end their votes. The session is then listed and *lost*, like one that was deleted in the ordinary
way. Recoveries are noted in the same way, so they are now found even after all their nodes have rebooted.

**Why it is safe.** A note is sent only once etcd has made the change, and it only ends votes. Nothing is freed, so the session can be
salvaged. A later recovery counts higher than the note, which then has no more effect.

**An option that lost.** Repeating the deletion in etcd would give *not found*, but would destroy data on the word of a hash.

**What is left** belongs to [L31](bug-L31-late-nodes-after-a-restore.md): no node that has started may know. That takes one of these.
Fewer racks were up at the deletion than a survey may leave out. Or the gateway died, or those nodes lost power, within seconds of it.
Or thousands of later notes have pushed this one out: a node keeps 4,096, and fewer in a cluster of more than 32 nodes.

**Tests.** `ForgottenDeletion.*`, `ForgottenRecovery.*HaveRebooted`, and `spec/restoring.pml`.

**Cost** (reasoned). Nine small requests for each recovery or forced deletion, for which no caller waits. Each rewrites a file of at
most 70 KB. After a restore, a session that was recovered since the snapshot is *lost* even if nothing was written to it.
