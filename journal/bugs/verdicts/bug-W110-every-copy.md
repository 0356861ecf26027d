# W110: a forced deletion or recovery could still seem final too soon

[W60](bug-W60-deletion-across-a-partition.md) and [W61](bug-W61-recovery-across-a-partition.md) made a forced call that cannot fence wait until every member of etcd has its change.
Their entries named three ways around that, and a fourth turned up while those were reproduced. In each the call answered, although a client behind a partition could still resume the old session.

| What defeated the wait | The fix ([R6](../../../docs/internals/protocol.md#r6)) |
|---|---|
| A load balancer, or a setting that lacks a member, hid that member from the gateway | The gateway asks etcd for its members, and must hear each of them by its id |
| A gateway of an older release ignored the request to wait | The answer says that the gateway has checked. Any other counts as *unavailable*, so the client asks on |
| A call that was repeated after *in doubt* found its work done, and said *not found* or succeeded | It waits for every copy too, while members are down in enough racks to be an extent's majority |
| A deletion was overtaken by a forced one, found the manifest gone, and succeeded | Unless it has seen a deletion's mark chosen, it ends as a forced one does: it fences, or waits for every copy |

**Why it is safe.** Calls only wait where they did not. The notices of the last row go out after etcd has confirmed that the session is gone, as all others do.

**A regression.** At first the gateway waited for etcd's learners too, which never answer it. Independent testing of the fix found that. They are now left out, since no resume can read from them either
(`test_a_forced_deletion_does_not_wait_for_a_learner_of_etcd`).

**An option that lost.** Making every forced deletion of an absent name wait for all of etcd would stop scripts that clean up whenever one member is down.

**What no fix can reach.** A client of an older release does not ask for any of this, and an older gateway does not wait for a repeated call. A member that has been removed from etcd and from the nodes'
setting counts as gone, as a forgotten node does.

**Tests.** `DeletionAcrossAPartition.*` and `RecoveryAcrossAPartition.ThatIsRepeated*`, with twins that succeed, and `SevenMembers.EveryCopy*` on a real etcd.

**Cost** (reasoned). Behind a load balancer that keeps each connection on one member, and while all gateways are older, such a call works only once the silent nodes are forgotten. Each wait takes one more
round trip to every member. A forced deletion of an absent name takes one more look-up, and is *unavailable* while a member of etcd and five racks are out. So is a forced recovery of a session that
has been recovered before and needs none.
