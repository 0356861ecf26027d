# What a slot knows of the log before it

**Outcome.** Each new slot and each copy gets a *past*: the positions that the manifest lacks, and the last extent of each earlier count of
recoveries, with its final mark ([the rule](../../../docs/internals/recovery.md#after-a-rollback-of-etcd)).

## The problem

[The census](census.md) found all slots, but still joined them in a chain, by facts that lived in one place each. [L603](../../bugs/rollback/bug-L603-rollback-revives-a-write.md),
[L604](../../bugs/rollback/bug-L604-copies-forget-drops.md) and [L605](../../bugs/rollback/bug-L605-rollback-after-a-power-cut.md) each lost one of those places to ordinary work.

## Options

All were reasoned, and only the chosen ones were built.

| Question | Chosen | Lost, and why |
|---|---|---|
| What does a slot keep? | Gaps and cuts, which is nothing for a session that only appends | A *skeleton*, the whole manifest without holders, takes about 60 bytes for each extent in each slot. It needs an entry of its own, and so new versions of the arena and the disk |
| Where do the cuts come from? | Each extent of the manifest has its count, and a cut is where that changes | A list of recent recoveries fills up with those of empty extents, and forgets the one that matters |
| Where does it travel? | Beside the lineage | Inside it, 0.3.0 refuses more than 128 bytes, so the upgrade would have to stop all nodes |
| Which past decides? | The newest, for all positions | Each extent could disown those before it during the walk. But the walk may by then have passed over the right rival |
| When do a copy's gaps count? | If the log has the extent that was open then | By position, they might be those of a history that an earlier rollback has undone |
| And rival revivals? | The one whose slots were used, or else the shortest cut | The longest may name records that were freed |

## What it showed

`shardkeep-sim --rollbacks` was written for this. It mixes rollbacks with power cuts, late disks, recoveries, compaction, drains and reboots, and
excuses nothing. With the pasts, none of its first 3,000 seeds failed. It has one session and no late or newer nodes, so it missed L721 to L726.

## Costs

These are reasoned.

- An extent after the first takes 3 to 7 bytes more in etcd.
- A past takes 2 to 6 bytes for each gap, and about 40 for each cut. It is rewritten with every vote. With at most 1,024 gaps and 16 cuts it
  stays below 7 KB.
- No version changes, and 0.3.0 ignores the new fields.

## What is still not found

- Slots that 0.3.0 made have no past, and those of 0.2.0 no lineage. A snapshot from before the upgrade may so leave a session held back.
- A session that was created or replaced after the snapshot. No slot has its options or knows of its publication. That would need the skeleton.
- The extents behind one that is lost. They are kept, but cannot be read.
- A recovery onto nodes that are all wiped, or all unknown to etcd and down.
