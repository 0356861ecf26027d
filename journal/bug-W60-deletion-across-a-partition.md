# W60 (open): a session that is deleted by force lives on behind a partition

**How it shows.** Most of a session's nodes are cut off, together with a client and one member of etcd. A forced deletion on the other side
returns. The client can still resume the session, and its writes are acknowledged. They are gone once the partition heals. That breaks P12. It is what
[L11](bug-L11-forced-deletion.md) left over, and was reproduced in the simulator. An ordinary deletion is not affected: it refuses as *lost*.

**The cause.** Nobody can tell those nodes of the deletion, and their member of etcd still has the manifest. Nodes that merely restart also
serve the owner until they have read the manifest, which they do within seconds.

**Why no fix is possible.** Behind the partition, this looks exactly like an etcd that has lost its majority, and P37 promises that
sessions can then be written and resumed for any length of time. So that side cannot stop, and leases are ruled out. On the other side, it looks exactly like nodes that
have died, which is the case that `force` exists for. The deletion could only refuse for ever. Demanding `shardkeep forget` first would move the same
decision to another command, since forgotten nodes behind a partition go on serving too.

**Tests.** `DeletionAcrossAPartition.LetsNobodyResumeTheSession` is expected to fail.
