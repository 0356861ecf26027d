# W60: a session that was deleted by force could be resumed behind a partition

**How it showed.** Most of a session's nodes were cut off, together with a client and one member of etcd. A forced deletion on the other side
returned. The client could still resume the session, and its writes were acknowledged. They were gone once the partition healed. But a deletion that has returned must be final.
It is what [L11](bug-L11-forced-deletion.md) left over. It was found there, and reproduced in the simulator. An ordinary deletion was not affected, because it refuses as *lost*.

**The cause.** Nobody could tell those nodes of the deletion, and their member of etcd still had the manifest. A resume needs nothing else.

**The fix.** The side behind the partition cannot stop, because it looks exactly like an etcd that has lost its majority, and the guarantees say that
sessions can then be resumed. But the deleting side can see that a member of etcd is missing. So a forced deletion now returns only once it has
fenced the slots, or every member of etcd has said that its own copy includes the deletion. If most of the slots are silent, it checks that all members
answer before it removes the manifest, so that it normally leaves the session whole. Otherwise it ends *in doubt*, with a message that says what to do.
A deletion of a damaged manifest waits in the same way.

**Why it is safe.** Every resume begins with a read from some member of etcd, and a member's copy never goes back.

**Options that lost.** Leases would stop sessions while etcd has no majority. Demanding `shardkeep forget` before every such deletion would take away the case that `force` exists for,
although etcd is whole. It remains the way out when a member of etcd is gone too, and operators are told not to forget nodes that clients can reach.

**What no fix can reach.** A handle that was already open behind the partition needs no etcd, and goes on until its nodes have read the manifest. To them the
partition looks like an outage of etcd, and to the deletion they look dead. The guarantees state this exception, and `force` tells its caller to stop the owner first.

**Tests.** `DeletionAcrossAPartition.*`, of which three show that the deletion succeeds where it may.

**The cost** (reasoned). While most of a session's nodes and a member of etcd are both out, a forced deletion fails. It works again once either is back,
those nodes are forgotten, or that member has been removed from etcd and from the nodes' `etcd` setting. Each forced deletion that chooses no mark reads once or twice more
from every member. At first a load balancer in front of etcd, or a gateway of an older release, defeated the check: see [W110](bug-W110-every-copy.md).
