# H509: a failed import held up a drain

After `head -c 3000 a.skx | shardkeep import cut -`, a drain stayed at "1 slots left", and `du` went on counting `cut`.

A draft is discarded in etcd alone, without a mark. If nothing was written, its slots look like those of a session that is yet to be
created, and nodes wait ten minutes for that.

| Option | Verdict |
|---|---|
| Free them on the hint of the removal | No: a hint alone must free nothing (R13) |
| Write a deletion's mark first | A discard would then need a majority of the slots, and a slot that missed the mark would still stay |
| Wait only 30 s for the creation of a draft | Chosen. No safety rests on that time, because the node first makes etcd refuse a late creation |

So such a drain now waits for under a minute. The test is `Draft.ThatIsDiscardedBeforeItsFirstWriteLeavesNoSlotAfterAMinute`, which failed before.
