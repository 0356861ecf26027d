# L68: an old note of a deletion made an intact session lost

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

Found by independent testing of the fix of [L66](bug-L66-restore-undoes-a-deletion.md), which caused it.

**How it showed.** A restore brought back a session that had been deleted by force. A script recovered it in the first 0.3 s, and it worked.
At the next restore, or the next start with `trust_catalog`, it answered *lost*.

**Cause.** The note of the deletion had the time as its count. A recovery counts by the time only once the settings say that etcd has been
restored, which takes a moment. This one counted 1, so the note stayed above the manifest for good.

**Fix** ([R8](../../../docs/internals/protocol.md#r8)). A gateway also counts by the time if its own node has been told to trust a restored etcd. That
closes the same window in the fix of [H30](bug-H30-forgotten-extents.md). And a deletion is noted as the count that a recovery would have
had. So before a cluster's first restore the note does not depend on any clock.

**Why it is safe.** The note is still above the count of every earlier manifest, and the count of a manifest still only rises.

**An option that lost.** Counting all recoveries by the time would have made the first restore depend on the clocks too.

**What that left.** The note still has the time after an earlier restore, or if a repeated request finds the session gone. Suppose that this
clock was ahead by more than passed until the recovery. The next restore then asked for one more recovery.

**The second fix.** A slot stores the count that has ended its vote. The recovery hears it while it salvages, and the gateway counts higher. No clock
matters any more, as long as one such slot answers. A tenant could state any count, but only for its own session, and the gateway keeps it far from overflowing.

**Tests.** `UndoneDeletion.NorIf*` and `spec/surveying.pml`.

**Cost** (reasoned). Seven bytes in such a vote, which the last release ignores.
