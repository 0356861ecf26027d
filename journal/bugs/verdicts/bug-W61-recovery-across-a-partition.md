# W61: a session that was recovered by force could be resumed as it was behind a partition

**How it showed.** Two of a session's three nodes and one member of etcd were cut off, and no handle was open. After `recover --force` had returned, a new client
behind the partition resumed the old session. It read stale data, and its acknowledged write vanished when the partition healed. Independent testing of
the servers found it on real processes, while trying to break the fix of [W60](bug-W60-deletion-across-a-partition.md). But a recovery must fence all older handles, and no acknowledged write may vanish after it.

**The cause.** As for W60, nothing fences silent slots, and a resume needs the copy of only one member of etcd.

**The fix.** If the lost extent's nodes may return and could be a majority, a forced recovery checks that every member of etcd answers before it changes anything.
It returns only once every member has the recovery, and is *in doubt* otherwise. Forgotten and replaced nodes count as gone.

**Why it is safe,** and what no fix can reach, is as for W60. An owner that was already open behind the partition must be stopped first, as `recover` says.

**Tests.** `RecoveryAcrossAPartition.*`, of which two show that the recovery succeeds where it may.

**The cost** (reasoned). While most of a session's nodes and a member of etcd are both out, a forced recovery fails as *unavailable* until the operator has forgotten those
nodes. Otherwise it takes two more reads from every member. A recovery that is repeated after it was in doubt [now waits too](bug-W110-every-copy.md).
