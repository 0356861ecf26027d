# Membership: etcd keeps the register, and nodes tell each other the news

**Nodes gossip who is up, and etcd only orders registrations.** Among 4,000 simulated nodes, all know of three dead racks within 3.9 s.

Every node needs the member list, and a hint within about four seconds that a member has gone
silent. The fleet is 4,000 nodes that may all start at once, and the event that kills racks may also
freeze three of etcd's seven members and its leader.

## Options

The first two were ruled out by arithmetic and by earlier measurements of etcd 3.4, and not built.

1. **A lease for each node, and a watch on all of them.** A cold start delivers 4,000 x 4,000 events
   through the JSON gateway. A new leader starts every lease afresh, which delays the hint just when
   it is wanted; and an overloaded etcd, or an old leader that wakes, drops healthy leases in
   hundreds. With no quorum there are no hints at all.
2. **Nodes probe each other, write verdicts to etcd, and poll it.** No false verdicts from etcd, but
   the cold start is as large, and an outage still freezes the hints.
3. **Gossip**, chosen. etcd orders registrations, which settles who owns a name or an address, and
   gives a new node its first contacts. It serves no lease and no watch.

## How it works

A node follows four sources, its successors on four shuffled rings. It keeps one request waiting at
each, which is answered when there is news, or after a second. So one message is both the heartbeat
and the news, over a few lasting connections, and an idle node asks four times a second whatever the
fleet's size.

A source that is silent for 2.25 s is accused. The accusation spreads, and counts as *down* only if
the accused has not contradicted it 1.25 s later. Three rules keep healthy nodes up:

- Only the accused can end an accusation, but it hears of it by any path. One bad link downs nobody.
- Silence is counted in ticks, so a node that wakes from a pause has missed one tick, not a minute.
- A node accuses only while it hears from some other rack. A rack that is cut off blames nobody.

## Figures

Simulated, with links that have delay but no limit on rate, and no cost for CPU. All nodes start at
one instant with three etcd members frozen; later three racks freeze.
`catalog_test --gtest_filter='Membership*' --gtest_output=xml` gives the first two rows. The last is
the same test with `start_and_lose_three_racks(200, 20)`, which is too large to keep in the suite.

| nodes | until every list is complete | rumours received by a node meanwhile | until every node sees all three racks down | healthy nodes seen down |
|---|---|---|---|---|
| 48 | 0.15 s | 209 | 3.4 s | 0 |
| 400 | 0.5 s | 1,810 | 2.85 s | 0 |
| 4,000 | 1.15 s | 20,008 | 3.9 s | 0 |

The last row takes 4 minutes and 8.7 GB to simulate. At first it had not finished after 6 minutes,
and samples of its stack were all in copying rumours. Every change of source fetched the whole list
again, so requests now carry a digest, and a source with the same list sends nothing.

Measured: the 20 idle nodes of `shardkeep up` used 0.12% of a core each, over 15 s. The real etcd
signs in 4,000 nodes in 2.5 s ([etcd client](etcd-client.md)).

## What it does not do

- Two large sides of a partition each see the other as down, which is true for them. As it heals,
  their accusations cross over, and a node may be shown down until its answer has spread.
- A member is never removed, only replaced by a node with its name, address or id. A machine that is
  gone for good stays in the list as down, and its memory still counts in its rack's weight.
- Any node may say anything: gossip trusts whoever knows the cluster's id.
