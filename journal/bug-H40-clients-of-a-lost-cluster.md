# H40: clients did not follow a cluster that was founded anew

Found by an independent tester. The fix of [L6](bug-L6-mistyped-cluster.md) caused it.

**How it showed.** After etcd was lost without a snapshot, an existing client's calls failed as *unavailable* until it connected again.

**Cause.** A client stayed with its cluster's id, and the new cluster has another.

**Fix** ([R15](../docs/internals/protocol.md#r15)). A node remembers its last cluster's members. Once more than half of them are members
of its new cluster, it answers a request for the old id with the new one, and the client follows. A seed that has moved alone, even to a
namesake in another etcd, has no such majority, so L6 stays fixed. A node that changes its cluster also starts a new incarnation.
Otherwise the client's open handles would have writes acknowledged by slots that are about to be freed.

**Options that lost.** Founding under the old id would let one node with a wrong `etcd` and `trust_catalog` pass for the real cluster.
Following the seeds' majority would let a client with one seed follow it anywhere.

**By design,** a client does not follow half of the members or fewer, since the others may be running the old cluster still. Its error
then says to connect again.

**Tests.** `EtcdWithoutASnapshot.*`.

**Cost** (reasoned). A node that is started with `trust_catalog` against a wrong etcd loses its votes at once. It used to lose them
within seconds, together with its data.
