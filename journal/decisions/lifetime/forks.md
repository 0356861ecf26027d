# Snapshots and forks

**This design was model-checked, and then built with [a few changes](#what-building-it-changed).** At 39d4699b, 200 branches of 500 MiB cost 69 s and 122 GiB (measured once), and references that users
made by hand were destroyed when the parent was rewound or expired. *Checked* means that `spec/check.py forks` searches the invariant exhaustively, with up to
four records, two snapshots and two children. Whatever has no label is only argued.

**A snapshot is a mark that is listed in the session's own manifest.** It costs one write to etcd. No extent changes hands, and etcd alone decides what is kept. Three designs lost:

- Layers in the client cannot stop a base from being overwritten, evicted or deleted.
- Freezing extents into base manifests costs each snapshot a roll and a level of depth. It changes collection and retracing, and both the mark and etcd decide, as in L712.
- Copying into frozen sessions writes every byte twice.

Only *forkable* sessions have snapshots. Each pays three prices:

- All its blocks are stored as critical, at 1.5 bytes a byte. So no child ever needs a promotion.
- Overwritten blocks are freed up to a minute late, and only while etcd takes writes.
- `publish(replace=True)` refuses to replace it.

It is created as a draft and published at once, unverified. So its stored name can outlive the public one.

Every request below is a compare-and-swap, and may arrive late or twice. All but `fork` and `drop` state their sender's count of recoveries, and fail if it has changed.

## F1 (checked)

**A snapshot is a chosen mark that is not behind the horizon.** The *horizon* is a chosen mark in the manifest, and only rises.

Any handle confirms its mark as for a read (R10), lists all headers, and asks a gateway to list that mark. So a read-only handle can snapshot a crashed owner's session, and fences nobody. A salvage cannot, nor a handle with hidden blocks.

The entry has a random id, the mark, and the extents that its blocks and demotions need. The manifest must have the mark's extent. The request states how many snapshots were ever taken, so a late copy cannot list one again. After a conflict the handle catches up, and draws a new id. At most 1,024 are listed.

## F2 (checked)

**A record is dead only if it was superseded before the horizon, and is no block of a listed snapshot.** This replaces R13's first proof. The owner releases no superseded record.

The steward walks from the newest record to the oldest, with one bit for each block. Passing the horizon or a snapshot sets the bits below its length. A record is kept if its bit is set or it is beyond the horizon, and it then clears the bit. If the steward's own mark is behind the horizon, it uses that mark instead. Mark and manifest must have the same count of recoveries.

*Proof.* A listed snapshot's records are kept. A future one is not behind the horizon, so it lacks whatever was superseded before that. Death is therefore final, and stale manifests, late releases and late moves are harmless.

Repair, moves and freeing all ask `ExtentState::if_live`, so one steward repairs a base once for all children. Only blocks of the session or a snapshot count as lost. The steward raises the horizon once garbage is a minute old, an eighth of the session, or on a full node.

A drop of extents raises the horizon to the owner's mark, and is refused if a listed snapshot names one. Compaction [may empty those](forks-in-the-client.md#bugs).

## F3 (checked)

**A snapshot stays listed while any manifest refers to it.** One transaction creates the child and the key `forks/PARENT/SNAPSHOT/CHILD`, and compares that the snapshot is listed and not *dropped*. That key goes in the transaction that removes the child's manifest.

`drop` only sets the flag. The steward removes the entry after one logged read has shown the flag and no such key. A dropped snapshot gains no child, so that stays true. Unless F7 applies, it also removes keys whose child is proven absent.

## F4 (checked)

**A manifest that lists a snapshot is never removed.** A deletion, expiry or eviction closes no extent. It makes *nobody* the mark's owner, which fences the old one. Rolls and recoveries keep that owner, and no resume changes it. A client that finds it finishes the removal, and answers *not found*.

The removal takes away the link. If snapshots are listed, it drops them all and *retires* the manifest. Put this guard in `Manifests::Updating`, through which removals pass. A damaged manifest is not erased while keys refer to it.

A retired session is repaired and revived like any other, but neither expires nor is evicted. Its steward raises the horizon to the end with no blocks, and removes it after its last snapshot.

## F5 (checked)

**A child's block is its own latest record, or else its base's.** A child is an ordinary session with its own owner, options and time to live. Its manifest lists its ancestors' snapshots, which never change, and the lookup returns their extents too.

The base counts as the oldest extent under R9 and in compaction. So a gap hides inherited blocks, and no drop uncovers one. A snapshot is read by its own mark, even if its extent is sealed shorter. A named extent that is missing is a gap.

Reads need only the child's majority. Inherited blocks keep their versions, and a verdict of loss rereads the ancestor's manifest. The child's steward takes them for whole.

## F6 (checked)

**No recovery cuts the log below the horizon or a listed snapshot.** Those marks were chosen, so they count as testimony, and the gateway refuses a shorter cut. Disks need nothing more, since a chosen mark is committed (R16).

### F1 and F6 with cold votes (checked)

Within the slack of [cold votes](../disks/cold-votes.md), a chosen mark is never lost, so nothing changes. Beyond it, the log falls back with no count of recoveries, and the next owner uses the lost
records' numbers again. The first plan was that a resume refuses a mark behind the horizon or a snapshot. That is not enough (reasoned): a resume may read an old manifest, and a request from before
the cut can reach etcd after it. `spec/forks/forgetting.pml` shows the harm. A horizon of the lost tail has its own length, so the steward frees blocks that were written after the cut, or long before.

**A steward takes the horizon or a snapshot for a place in its log only if that mark's last record is in that log.** Otherwise it frees nothing in or after that mark's extent, nor what was live at its start.
The next rise cures a horizon, and a drop cures a snapshot. Only what the lost tail wrote or superseded can then be lost, as in any session, and a resume needs no new rule.
The search has one extent, three records and one snapshot, in 3.5 million states, and catches both halves of the rule as planted bugs. The part about earlier extents is only argued.

## F7 (checked)

**After a rollback of etcd, nothing more dies until the operator's word.** Retracing sets `spares` in each forkable manifest. That stops the horizon, drops of extents, and removals of snapshots and of the manifest. `accept-restore` clears it when it ends the nodes' sparing. A node's own flag will not do, because blank nodes spare nothing.

Later snapshots are undone, and later children are spared. A snapshot that was removed since may come back with lost blocks, but never with wrong ones.

## The rest

- **Quotas** charge shared bytes once. Forks stay within a tenant. A child keeps its whole snapshot, even blocks that it has overwritten.
- **Export** writes a flat copy, without snapshots.
- **Depth** grows only with forks of forks, up to 32.
- **`rewind`** is one commit that copies the blocks which differ. For an append-only session it is a truncation. Beyond a commit's limits, fork instead.

## F8: the hot base

[Relays](hot-base.md) have an entry of their own.

## What the models found

| Model | Searches that hold | States in each | Planted bugs, all caught |
|---|--:|---|--:|
| `forks.pml` (F1 to F4, F6, F7, and reading a snapshot) | 9 | 0.4 to 6.0 million | 26 |
| `layers.pml` (F5) | 1 | 8,888 | 2 |

One wider search also held, in 48.7 million states. It used hash compaction (`-DHC4`), so it is not strictly exhaustive:
`RECORDS=3 SNAPSHOTS=1 CHILDREN=1 DROPS FORKS DELETION RECOVERY ROLLBACK`. Two snapshots together with a rollback and drops ran out of
memory at 32 million states, without a violation. So rollbacks and recoveries are checked with one snapshot only.

Compaction of extents that snapshots name (H1855) was built first, and modelled later. In the model the owner reads a block of any sealed extent, and writes its copy at any later time. Readers of the session and of each
snapshot must get the bytes that callers wrote last. No rule had to change, since a copy is an overwrite as far as F2 goes. The model does not show that extents stop piling up, which a scenario tests.

| Compaction and drops, with | Records | Snapshots | States | Result |
|---|--:|--:|--:|---|
| nothing else | 4 | 2 | 6.2 million | Holds |
| a recovery | 4 | 1 | 1.2 million | Holds |
| a rollback | 3 | 1 | 3.8 million | Holds |
| a stale steward | 3 | 1 | 1.1 million | Holds |

Three more planted bugs are caught: a copy that frees its original, a copy that follows an overwrite, and an emptied extent that goes without asking etcd.

The searches that combine faults found two rules that the first draft lacked. Each is a planted bug now.

- A steward that pairs a mark from before a recovery with a manifest from after it frees a live block (F2).
- A snapshot that a rollback brings back gives older bytes if it is read by its extent's sealed mark (F5).

Reading the code found two more. A blank node does not spare after a rollback (`server.cc`), so F7's flag is in the manifest. And a steward may scan
with a mark that is behind the horizon (`session_scan.cc`), where a naive walk frees live blocks.

The models take the mark for one register, and a record for one bit. They leave out fragments, slots, links, quotas, disks, relays, a second rollback,
and a grandchild's own blocks.

## Races to test

The models catch 28 planted bugs of forks. Plant those in the simulator too, and cover:

- A late snapshot against an overwrite, the horizon, a drop, an unsealed roll and a recovery.
- A slot move, and then three dead racks, for records that only a snapshot has.
- A late fork against `drop`, and against its parent's deletion and namesake.
- A retired parent through a roll, a power cut, `rm --lost` and eviction. Its steward must go on repairing.
- A backup from before each step, restored after it.
- Names and demotions of inherited blocks, and a child's deletion during a read.
- A relay that is frozen, corrupt, or asked by another tenant.
- A commit across a steward's roll, a full node and a cancellation, beside a follower.

## What building it changed

[The documentation](../../../docs/internals/forks.md) has the rules as they are built. These changes are argued and simulated, but not in the models.

- **A forkable session is created in one transaction,** with its link. No draft lies about unpublished.
- **A fork compares tombstones, and not its parent's revision.** A drop writes one. Otherwise a parent that rolls or takes snapshots could starve its forks.
- **Any node removes a dropped snapshot,** 2 s after it has dropped one or removed a fork. The steward only polls once a minute, so a parent with no dropped snapshot costs etcd no read.
- **A retired session's horizon is its end without a write.** So it is freed while etcd is full.
- **The rule for cold votes is applied as the walk enters each extent,** since a steward sees only a batch of extents at a time.
- **Inherited extents come with passes.** Without them, a token that is narrowed to a fork's name could not read its base, or could read all that the parent wrote later.
- **A retired session whose end is lost is recovered unasked,** since no user can name it.
- **A salvage shows at least the least cut of F6.** The campaign found one that showed less than the recovery then kept.
- **A drop of extents is all or nothing,** and the limit of 1,024 counts only snapshots that are not dropped. A bound of 640 KiB on the manifest covers the rest.
