# L66: a restore of etcd undid a forced deletion

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

Found by following a lead from the review of [L20](bug-L20-restore-undoes-a-recovery.md).

**How it showed.** A session was deleted by force while most of its nodes were down, and its name was used again. After a restore, the
name opened as the deleted session, without a sign that anything was wrong.

**Cause.** Only etcd knew of the deletion. The slots that were up had been freed, and the others were still a majority.

**Fix** ([R8](../../../docs/internals/protocol.md#r8)). The gateway tells one node in each of as many racks as the smallest extent has, which is
more than a survey may leave out. They note it in their folders as a count of recoveries above the manifest's. The survey after a restore
collects those notes, and the old slots end their votes. The session is then listed and *lost*, like one that was deleted in the ordinary
way. Recoveries are noted in the same way, so they are now found even after all their nodes have rebooted.

**Why it is safe.** A note is sent only once etcd has made the change, and it only ends votes. Nothing is freed, so the session can be
salvaged. A later recovery counts higher than the note, which then has no more effect. At first that
was not always so: see [L68](bug-L68-stale-note-of-a-deletion.md).

**What a review of the first version found.** The node's own thread wrote the file, without a sync. So a disk that hung would have
stopped the node, any tenant could cause such writes, and a power cut could empty the file. A thread of its own now writes it durably,
at most five times a second, and with a checksum. It keeps trying while the disk fails, and the node raises an alarm and goes on serving.
A tenant could also push out all other notes, by deleting 4,096 sessions that do not exist. Now a tenant that has more than an eighth of
the notes makes room with its own, so it can displace at most the oldest eighth of the others'.

**An option that lost.** Repeating the deletion in etcd would give *not found*, but would destroy data on the word of a hash.

**What is left** belongs to [L31](bug-L31-late-nodes-after-a-restore.md): no node that has started knows of the change. That takes one of these:

- Fewer racks were up at the deletion than a survey may leave out.
- The gateway died as it answered, or most of those nodes died before their disks had taken the note.
- Thousands of later notes have pushed this one out. A node keeps 4,096, and fewer in a cluster of more than 32 nodes.

The deletion of a damaged manifest at first left no note at all: see [L110](bug-L110-what-a-survey-missed.md).

**Tests.** `UndoneDeletion.*`, `RecoveryAfterTheSnapshot.*HaveRebooted`, `*ByAnotherTenant`, `*disk_that_takes_no_notes*`, and `spec/rollback.pml`.

**Cost** (reasoned). Nine small requests for each recovery or forced deletion, for which no caller waits. Each rewrites a file of at
most 110 KB. A node has one more thread, and its stop takes 3 s longer if its disk hangs. After a restore, a session that was recovered
since the snapshot is *lost* even if nothing was written to it.
