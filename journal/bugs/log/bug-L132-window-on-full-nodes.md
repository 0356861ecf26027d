# L132: a truncation on full nodes left the window bulk, though the cluster had room

**How it showed.** etcd has no majority, and four small nodes of a session are full, in a cluster that is 19% used. A truncation succeeded after 5 s, and
the blocks that returned to the window were bulk, as `info` said. Three racks that lost power at once then destroyed them. After 3 s they had their
parity, and survived. The independent audit found it, on `4328405`.

**The cause** was the fix of [H120](bug-H120-long-window-in-a-full-cluster.md), which took 5 s without a roll for a full cluster. Without etcd, a client cannot tell whether
other nodes have room.

**The fix.** Unless a gateway has said *full*, a truncation that went ahead of its promotions does not return yet. Once it is in the log, it makes
them one by one in the memory that it has freed. The writes behind it wait.

**Why it is safe.** These are the same promotions, and no caller's write comes between. If one finds no room for another 5 s, or the deadline comes,
the truncation succeeds as before, so H120 stays fixed. If it is cancelled or fenced meanwhile, it is *in doubt*.

**What remains.** A truncation may free too little, or reach its deadline first. It then succeeds, and `info` says bulk. The steward adds the parity from
repair's reserve, normally 1.5 s after the truncation and so within the second wait, but the owner does not check that. No record can make
the block critical then, because the session's nodes have no room for one and a roll needs etcd.
`TruncationOnFullNodes.CallsTheWindowCriticalIfItFreesTooLittle` is expected to fail.

**Failed attempts.** A truncation was made to fail as *unavailable* if a promotion found no room, and no gateway had said *full*. Two forms were built and run:

| It was refused | What broke |
|---|---|
| always | H120 came back (`IsTruncatedWhileEtcdIsDown`). Truncations that now leave the window critical failed too (`LeavesAWindowThatSurvivesThreeRacks`) |
| if it would cut fewer bytes than that block has | A cluster that really was full refused it five times of five, although it promises to serve truncations (`AFullClusterWithoutEtcd*`) |

Both keep a session that cannot append from freeing its own nodes, for as long as etcd is away. That is worse than a few seconds without parity, so neither was kept.
Gateways that tell without etcd whether other nodes have room would spare the full cluster, and that has not been built. The owner would still have to choose between the two
forms. The second is only a guess, since the memory may be freed on other nodes or taken by another session, and a truncation that is in the log cannot be refused.

**Tests.** `TruncationOnFullNodes`, `LongWindowInAFullCluster.IsCriticalAtOnceIfOtherNodesHaveRoom`, and on real processes `on_full_nodes`.

**The cost** (reasoned). Such a truncation takes a read and a write longer for each block, and about 10 s in place of 5 s if it frees too little.
No format changes.

**Since then,** [a class is a function](../../decisions/log/class.md). That has replaced this fix and closed what remained: the truncation waits for the steward, and says if the window is not protected.
