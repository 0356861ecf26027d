# L69: after a restore, a machine that had changed clusters could not rejoin

Found by independent testing of the fixes of [L6](../membership/bug-L6-mistyped-cluster.md) and [L31](bug-L31-late-nodes-after-a-restore.md), which together caused it.

**How it showed.** Two clusters share an etcd, and machines move from one to the other after the snapshot. After the restore they refused
to join their new cluster. That one waited for them, so its older sessions did not open.

**Cause.** `trust_catalog` clears the cluster's id in the folder. The node then took itself for a reinstalled machine, and found its name and
address in the old cluster.

**Fix** ([R15](../../../docs/internals/protocol.md#r15)). A node whose folder lists it as a member does not look for itself in other clusters.

**Why it is safe.** It passed that check when it joined, and it cannot change its cluster's name and keep its folder. A reinstalled machine has
no such list. Unlike the id, the list also survives a second restart before etcd has answered.

**Test.** `MoveBetweenClusters.IsNotUndoneByARollback`. Its twins are `ReinstalledByMistake.*`. The rule is one look at a file, with nothing to interleave, so it has no model.

**Cost** (reasoned). None. The old cluster lists the machine as down until the operator forgets it there again.
