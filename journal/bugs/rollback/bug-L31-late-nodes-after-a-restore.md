# L31: a restore undoes a recovery until the newer nodes have started

**Closed** by [epochs](../../decisions/rollback/epochs.md), which gave up the first of the two promises below. The rest of this entry is about the surveys that they replaced.

Found by independent testing, as a hole in the fix of [L20](bug-L20-restore-undoes-a-recovery.md).

**How it showed.** A session is recovered by force, and written on nodes that joined after the snapshot. After the restore, its
first nodes start before those. A resume in between gets the session as it was before the recovery.

**Cause.** The survey after a restore waits for missing members, but the snapshot does not have the newer ones.

**A proof that was wrong.** This entry once argued that the first nodes cannot know of the newer ones. But in its own test, and in
any ordinary expansion, they were up when those joined. They had only forgotten it by restarting.

**Fix** ([R8](../../../docs/internals/protocol.md#r8)). Every node keeps the member list in its folder. After a restore it lists the members
that etcd lacks, with a revision below any real one, so that every registration takes precedence. They spread by gossip, `status` shows
them, and they can be forgotten. A survey counts a node as heard only if it knows the same names as the surveyor. The survey is still
repeated when a member joins, or a remembered one starts. A node that votes already then acts on
what it hears even if too many racks are missing. All this only makes nodes wait, so it frees and trusts nothing new.

**What is left.** The session still opens if the nodes that have started are enough for a survey, and none of them has heard of the
recovery, or of enough missing racks to wait for. The same holds for [a forced deletion](bug-L66-restore-undoes-a-deletion.md).
`RecoveryAfterTheSnapshot.IsNotUndoneIfAllOlderNodesWereDownWhenTheyJoined` is expected to fail.

**Why no fix can close that.** Take two histories. In both, a snapshot is taken, and then all nodes go down.

1. Nothing else happens before etcd is lost.
2. New nodes join, the session is recovered by force and written, and they go down too.

Then etcd is restored, and the old nodes start. Their arenas, their folders and etcd are the same in both, byte for byte. They hear the
same, since the new nodes are down, and no clock tells them what happened meanwhile. So they answer a resume in the same way. To
refuse in 2, a design must give up one of these:

- *An intact session opens after the documented restore.* It would have to wait in 1 as well, until the operator has declared that no
  node is missing. That word is all that the nodes could go by, and the procedure has it already: start the newer nodes first.
- *A session whose nodes are all down can be recovered by force.* Nodes that are down cannot be told from nodes that are gone, and
  `force` is the operator's word that they are gone.

**The same argument covers the other remainders.** In each, the nodes that are up see exactly what they would see in a harmless history.

- *The nodes that knew have been replaced.* A new machine takes a member's name, or starts at its address before any node has been told of the restore. It has no folder, and
  etcd is as it would be had that member died and nothing been restored. There it must replace the member, so it does here. If the member starts after all, the
  recovery is found then (`RecoveryAfterTheSnapshot.IsNotUndoneInSilenceIfNewMachinesStartFirstAtItsNodesAddresses`).
- *The note is gone,* in one of [the ways that L66 lists](bug-L66-restore-undoes-a-deletion.md). The folders are then as if it had never been sent. More room or more
  copies would make that rarer, but only the silent nodes themselves could rule it out.

The argument was also made for a damaged manifest whose creator's clock was far ahead. It overlooked what etcd itself records, and that case
[is fixed](bug-L110-what-a-survey-missed.md#without-a-clock).

**Tests.** `RecoveryAfterTheSnapshot.*`, with a twin in which the session opens once the newer nodes have started or are forgotten.

**Cost** (reasoned). After a restore, sessions also wait for members that joined after the snapshot. A node rewrites a file of about 80
bytes for each member, at most once a second while members come, go or move, and from a thread of its own.
