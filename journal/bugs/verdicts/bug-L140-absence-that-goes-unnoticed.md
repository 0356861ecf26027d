# L140: nodes that did not notice their absence serve the owner after a forced change

**Closed by [removing its cause](../../decisions/verdicts/gone.md).** What follows is how things stood before that.

**How it shows.** Three racks are cut off from 25, with etcd and the clients. A forced deletion there returns. When the partition heals, the old owner's
write is acknowledged. The work on [L131](bug-L131-owner-after-a-forced-recovery.md) found it in the simulator, as what that fix leaves over.

**The cause.** A handle checks the manifest only if its slots say that they were away. These nodes saw only an outage of etcd and three dead racks. Nodes that still reach etcd,
and miss fewer than eight racks or a quarter of the members, say nothing either. They learn of the change with their next sweep of the manifests.

**What was tried.** All three attempts were run in the simulator, and none was kept.

| Attempt | What happened |
|---|---|
| A node is away as soon as etcd and one rack are silent | The bug's test passed. But an owner waited 5 s when etcd and three other racks were really dead, and `Latency.ReadsOfALostBlockHoldUpNoOtherCallEvenWithoutEtcd` failed |
| The same, and handles wait only 10 ms, 100 ms or 1 s for etcd | With each of them the write was acknowledged if the 25 nodes were slow to reach etcd again, and a test of L131 had a stale read |
| A node is away whenever a rack is silent | The same test of latency failed. Calls would also wait for etcd for as long as any node is down |

**Why no fix exists for nodes without etcd,** unless another promise gives way. Compare two runs. In the first, etcd and the three racks are dead, and the idle owner was cut off for a while.
In the second they are alive behind the partition and have deleted the session, and the owner reaches its slots again before it reaches them. The owner and its slots get the same messages in both. In the first, a write must be
acknowledged without waiting for etcd, so it is in the second too. The three racks in turn cannot tell the second run from one in which the other 25 are dead, and `force` exists to succeed then.
So either writes wait for etcd without limit, or `force` refuses until the operator has forgotten the silent nodes.

**What is left to try.** That argument does not cover nodes that still reach etcd. A forced change could wait until all of them have read of it. But in a large cluster a sweep takes minutes,
so that needs a new signal through etcd, which was not built.

**Tests.** `ReturningSlots.ThatMissedOnlyAFewRacksFenceTheOwnerToo` is expected to fail. `DoNotDelayTheOwnerIfEtcdAndThreeOtherRacksAreDead` is its twin.
