# H40: clients did not follow a cluster that was founded anew

Found by independent testing. The fix of [L6](bug-L6-mistyped-cluster.md) caused it.

**How it showed.** After etcd was lost without a snapshot, an existing client's calls failed as *unavailable* until it connected again.

**Cause.** A client stayed with its cluster's id, and the new cluster has another.

**Fix** ([R15](../../../docs/internals/protocol.md#r15)). A node remembers its last cluster's members. Once that cluster has come over to its new
one, it answers a request for the old id with the new one, and the client follows. A node that changes its cluster also starts a new
incarnation. Otherwise the client's open handles would have writes acknowledged by slots that are about to be freed.

**A first attempt gave wrong answers.** It let clients follow once more than half of the remembered members had come. A review found
four cases in which that is not enough, and each has a test:

| Case | What the client got | What is required now |
|---|---|---|
| The others still run the old cluster | *Not found*, for sessions that exist | Those that are missing are in too few racks to open any session |
| The nodes were moved while new machines took over | The same | All left with the same member list, whose digest they register with |
| The nodes joined a namesake that was there before | That cluster's sessions | Members from elsewhere are in too few racks to open any session |
| The new cluster lacks racks, and may be a mistake | *Not found* | It has had enough racks, as for a new client |

**Options that lost.** Founding under the old id would let one node with a wrong `etcd` and `trust_catalog` pass for the real cluster.
Following the seeds' majority would let a client with one seed follow it anywhere.

**By design,** a client stays where it is in those cases, since nodes that are silent cannot be told from nodes that serve the old
cluster. Its calls are then *unavailable*, and the error says to connect again.

**Tests.** `EtcdWithoutASnapshot.*` and `MoveToAnotherEtcd.*`.

**Cost** (reasoned). A node that is started with `trust_catalog` against a wrong etcd loses its votes at once. It used to lose them
within seconds, together with its data.
