# L11: a forced deletion fenced nobody

**How it showed.** After `remove` with `force` had returned, the owner's writes were still acknowledged, and were in no
session. A resume that got an old copy of the manifest could open the deleted session. The outside review of `0f9f5e8`
found it. The campaign had missed it, because it closed all handles before a forced deletion.

**The cause.** A forced deletion only removed the manifest. The slots, which decide who owns a session, went on voting
until their nodes next read etcd.

**The fix.** A forced deletion now first does what any deletion does, which fences (R6). It goes on only if the end is
lost, or if a majority answer and no mark has been chosen after 6 s. The second case is for a tenant that has forged a
ballot which nobody can outbid. It then removes the manifest, and sends a deletion notice to the slots of the open extent
and of every reserved successor. The notice is outside Paxos, and is safe because it is sent only after etcd has confirmed
that the session is gone. Half of the slots are enough to leave the owner no majority.

**What remains.** If more than half of the slots are silent, nobody can tell them anything. Should they return, they serve
the owner until they have read the manifest. A slot that asked etcd before each vote would close that gap, but sessions
would then stop whenever etcd does. That they could also serve a new resume was [W60](bug-W60-deletion-across-a-partition.md). On this last way, the manifest also goes one round trip before the notices arrive.

**Tests.** The `ForcedDeletion` and `Deletion` suites. The campaign now leaves its handles open, deletes half of its
sessions by force, and then tries every handle. It must catch the planted bug `AForcedDeletionFencesNobody`.

**The cost** (reasoned). A forced deletion takes two more round trips. If the nodes are silent it waits for the verdict,
which takes up to 24 s, and with a shorter timeout it ends *in doubt*. It also does so while only its caller is cut off.
