# L132: a truncation on full nodes leaves the window bulk, though the cluster has room (open)

**How it shows.** etcd has no majority, and four small nodes of a session are full, in a cluster that is 19% used. A truncation succeeds after 5 s, and
the blocks that return to the window are bulk, as `info` says. Three racks that lost power at once then destroyed them. After 3 s they had their
parity, and survived. The independent audit found it, on `4328405`.

**The cause** is the fix of [H120](bug-H120-long-window-in-a-full-cluster.md), which takes 5 s without a roll for a full cluster. Without etcd, a client cannot tell whether
other nodes have room. Before, the truncation timed out, and so nothing could free memory in a full cluster while etcd was down.

**What is left to try.** No fix has been tried. The truncation could wait, before it returns, for the promotions that its own freed memory allows.

**Tests.** `LongWindowInAFullCluster.IsCriticalAtOnceIfOtherNodesHaveRoom` is expected to fail.
