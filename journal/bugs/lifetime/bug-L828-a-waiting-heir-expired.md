# L828: a session was deleted for an heir that had expired

**How it showed.** A session was *lost for now*, and `import --replace` of a backup with a time to live ended in doubt. The import expired, or was evicted, while the nodes were away.
When they returned, the intact old session was deleted for it, and the name was *not found*. Found by an independent test of the real programs, by a model.

**The cause.** An heir counted as a session like any other, although nobody could use it. And nobody but the publisher looked at it before deleting the old session.

**The fix** ([R20](../../../docs/internals/protocol.md#r20)). Expiry and eviction touch a draft that still waits for its name, and spare it. Whoever finishes another's replacement touches the heir first.
So its time to live runs from then, and an heir that is gone, or whose end is lost, is taken out.

| Option (all reasoned) | Why it lost |
|---|---|
| Only take out an heir that is gone | The replacement is promised to take effect once the nodes return |
| Only spare the heir | It could expire a moment after it has got the name |
| A third stage in the manifest, for heirs | 0.3.0 would misread it, and the link's transaction would have one more key |
| Verify all the heir's blocks again | A resume would wait for gigabytes. A block that is lost after the publisher's check counts as lost after the publication |

**What it cost.** The expiry or eviction of a published draft takes one more lookup. Finishing another's replacement takes a lookup and a round on the heir, and waits while that is *lost for now*.

**Tests.** `SilentTarget.IsReplacedByAnHeirWhoseTimeToLiveBeginsOnlyThen` and `SilentTarget.StaysIfItsHeirIsLostMeanwhile` fail without the fix.
