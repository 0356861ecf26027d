# Whether random runs see the bugs of rollbacks

**The problem.** The simulator passed 19,200 seeds with [L603](../../bugs/rollback/bug-L603-rollback-revives-a-write.md) and [L605](../../bugs/rollback/bug-L605-rollback-after-a-power-cut.md) in it. Its runs with disks had no rollback, and its histories excused too much.

## The fixes, taken out

Each is a planted bug that `shardkeep-sim --rollbacks` must catch within its first 400 seeds. These rates are simulated, with the time in seconds as the first seed (1799508366).

| Taken out | Planted bug | Seeds that fail |
|---|---|---|
| A cut beats any vote (L603) | `ARollbackRevivesADiscardedWrite` | 262 of 1,000 |
| The newest past says which extents are in the log (L605) | `ARollbackNeedsTheExtentOfEachRecovery` | 855 of 1,000 |
| Nothing | | 0 of 2,000 |

## The excuse for a forgotten node

A `forget` that left any extent of a session without a majority excused all its later rollbacks, even if that extent was garbage or was sealed before the snapshot. One forgotten slot excused any number of missing blocks.

Both now go by the arenas of the other nodes, and by the manifest that the rollback has undone. The end is excused only if an extent from the snapshot's open one on lacks a majority there. And the command may miss only as many
blocks as those arenas lack, which is now also checked after destructive faults.

## What fresh histories found

| Seed | What it was |
|---|---|
| 771000675 | A false alarm. The checker forgot a `forget` at the next recovery, and so took blocks for intact that it had destroyed |
| 772000420 | An empty block came back after it was called *lost*. Every node had lost its header, but the owner had read that earlier, and compacted the block |
| 773000130 | A false alarm. The snapshot was taken amid an earlier rollback, which had rightly listed the session |

The second is [W909](../../bugs/verdicts/bug-W909-an-empty-block-came-back.md), which was fixed later. An exemption for empty blocks was taken out again, since the promise has none. Such a block is nothing but its header, so any handle that has seen it has all of it, and no reader can know of other handles. To make that verdict final, the owner would have to discard a block that it has.
