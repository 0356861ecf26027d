# Membership: etcd keeps the register, and nodes tell each other the news

**Nodes gossip who is up, and etcd only orders registrations.** Among 4,000 simulated nodes, all know of three dead racks within 3.9 s.

Every node needs a hint within about four seconds that a member has gone silent, even while etcd has lost its leader. The first two
options were ruled out by arithmetic and by earlier measurements of etcd 3.4.

1. **A lease for each node, and a watch on all of them.** A cold start delivers 4,000 x 4,000 events
   through the JSON gateway. A new leader starts every lease afresh, which delays the hint just when
   it is wanted; and an overloaded etcd, or an old leader that wakes, drops healthy leases in
   hundreds. With no quorum there are no hints at all.
2. **Nodes probe each other, write verdicts to etcd, and poll it.** No false verdicts from etcd, but
   the cold start is as large, and an outage still freezes the hints.
3. **Gossip**, chosen. etcd orders registrations, which settles who owns a name or an address, and
   gives a new node its first contacts. It serves no lease and no watch.

A node keeps one request waiting at each of four sources, which is both the heartbeat and the news. Only the accused can end an
accusation, and a node accuses only while it hears from another rack. Simulated, with all nodes starting at once:

| nodes | until every list is complete | rumours received by a node meanwhile | until every node sees all three racks down | healthy nodes seen down |
|---|---|---|---|---|
| 48 | 0.15 s | 209 | 3.4 s | 0 |
| 400 | 0.5 s | 1,810 | 2.85 s | 0 |
| 4,000 | 1.15 s | 20,008 | 3.9 s | 0 |

The last row did not finish until requests carried a digest of the list, because every change of source fetched all of it again.
Gossip trusts whoever knows the cluster's id.
