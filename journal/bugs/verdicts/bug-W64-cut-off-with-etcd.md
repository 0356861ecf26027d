# W64: a rack that is cut off with etcd's majority takes the others for dead

**Closed by [the two errors](../../decisions/verdicts/two-errors.md).** The rack is now told *lost for now*, which is true whether the others are dead or cut off. The test is `RackWithoutUplink.ReportsNoFinalLossThoughItHoldsEtcd`. The rest is the entry from when it was open.

**How it shows.** One rack loses its uplink. It holds a node, a client, and a majority of etcd's members. All other racks are alive, yet
that client's resumes end as *lost*, with `may_return`, where a client that is cut off should hear *unavailable*. Independent testing of the
verdicts saw it on real processes in 4 runs of 4, and never with etcd on the other side. The verdict frees nothing, but a forced deletion
in that rack acts on it. The same goes for any minority of the racks that is cut off together with etcd's majority.

**The cause.** The roll call of [H36](bug-H36-lone-rack.md) counts racks that reach neither the caller nor etcd as out.

**Why no fix exists.** Take two runs that are the same until some instant. In the first all other racks then lose power. In the second the
uplink fails. From then on the rack's node, its client and etcd's majority receive exactly the same in both, so the client gets the same
answer in both. The guarantees demand *lost* within 15 s in the first run, because etcd has its majority, and forbid it in the second.

**Options that lost** (reasoned). A node could abstain if etcd's majority is in its own rack. But it does not know the racks of etcd's members,
and abstaining brings back H36 in the first run. Gossip would also reach the same false verdict some minutes later. Asking etcd's other
members tells nothing, because they are silent in both runs.

**How to avoid it.** [The deployment guide](../../../docs/operating/sizing.md#etcd) now forbids a majority of etcd in one rack, and says why. A single rack that is
cut off then cannot call the roll.

**Tests.** `RackWithoutUplink.ReportsNoLossThoughItHoldsEtcd` is the second run, and is expected to fail. `ControlInWhichTheOthersAreDead` is
the first, and requires the verdict. No change can make both pass.
