# Noticing a rollback by landmarks

**A node stores two changes that it knows etcd to have made, and acts on no etcd that lacks one.** One is its own last write to a key of its own, and the other is the newest change of
a manifest that it holds. [The page](../../../docs/internals/recovery.md#noticing-a-rollback) has the rule. The options were weighed by reasoning, and only the chosen one was built.

## The problem

etcd's id and revision were all that a node had after a restart. The id stays under an old token, and any writer advances the revision, so nodes freed sessions on the word of a
rolled-back etcd ([L1221](../../bugs/rollback/bug-L1221-a-rollback-under-the-old-id.md)). The cure must not cost etcd a write for each session or resume.

## The options

| Option | Result |
|---|---|
| Read at the old revision, and compare | Exact, but the nodes compact etcd's history |
| A key that every change of the cluster also writes | Other programs cannot advance it, but nodes that have noticed nothing do, even by registering |
| The member's record, or the stop notice | No new write. But the record is older than all data of that run, and a crash leaves no notice |
| The disk's stamp | Only nodes with disks have one, and a node that drops its disk deletes it |
| The newest change of a manifest alone, which was the first plan | No new write, and at most a second old. But in a cluster that goes on, any deletion that shares the tombstone hides the loss from a node that starts late, and so does a new session of that name |
| A key of the node's own alone | Nobody can hide its loss. But 4,000 nodes can write it only every 120 s at 33 writes a second, and a snapshot from those seconds passes |
| **Both** | Each covers the other's gap |
| A write of the node's own before it takes a slot | Exact, at 14 writes for each session |

The check is in the catalog, before every transaction that is more than a hint. A check in the garbage collector alone would have let the node register, call slots gone and overwrite its own
landmark. Proofs carry the check as three more reads without values, which covers a node that ran through the rollback.

At first both landmarks were always read. A damaged manifest that an operator had deleted by hand has no tombstone, and so raised a false alarm
(`DamagedManifest.ForbidsStopsUntilItsKeyIsDeleted`). Now the node's own write stands for all earlier changes, and a start makes up for one that was still due.

## What stays unnoticed

All of these need a restore under the old token, and a revision that has caught up.

- A node that had heard of no change since the snapshot ([L1130](../../bugs/rollback/bug-L1130-a-change-of-the-last-second.md)).
- A snapshot from after the node's last write, if nodes that noticed nothing then write the other landmark's name or tombstone before this node starts.
- A node that has yet to run this release, or that has lost its memory and so has nothing to free.

A node that holds nothing later than the snapshot has no reason for an alarm, and answers that a later session is not found. The alarm does not spread, because one node that has met
a wrong etcd must not stop a cluster.

## Two tests that owed their result to a seed

The larger anchor and the further writes made both fail. Each keeps its bound and its seed (all figures simulated).

- `Holds.GiveWayToWrites` said that every block has a fragment on every node, but its blocks were on nine of ten. With an anchor that was only four bytes larger it failed for 9 seeds of 20.
  Its blocks are now critical. Then 104 or 105 fit again, and 58 if holds do not give way. One seed of 14 still differs by that one block.
- `ManySessions.WaitForThoseWhoseBlocksHaveLessMargin` ranked the changes inside one transaction of etcd. Four urgent ones shared a transaction after 13 others, and the last was the 17th.
  Changes of one transaction now share a place.

`Memory.ComesBackAfterASessionExpires` then failed too, since it allowed an empty node one entry of 48 bytes. With both landmarks that entry has 96 (measured). The test
allows that, and looks again once the landmarks are stored, so that a leaked entry cannot hide beside a small anchor.
An independent reading found it looser on a node that stores no landmarks, where a second entry of up to 48 bytes would fit. It therefore also demands that no header is
counted. That leaves an old anchor on such a node, which the same code would leak on the holders too.
