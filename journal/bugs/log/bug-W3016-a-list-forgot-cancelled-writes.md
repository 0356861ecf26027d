# W3016: after 5,000 cancelled writes, a `restore` with `have` left stale bytes

An independent audit at the system's limits, by a model, cancelled 5,000 tasks whose scattered overwrites had just been acknowledged. The owner's list kept the versions of 904 of those blocks, so a `restore` skipped them.

**The cause.** [`UntoldWrites`](bug-W601-a-list-vouched-for-a-write-in-doubt.md) remembered 4,096 runs of writes, and ignored the abandonment of any earlier call. A full table forgot.

**The fix.** A run that has no room is merged into one note, with the span of all the blocks that such runs have written, and of those that they have resized. Abandoning any of their calls takes the versions of that whole span.
A larger table would only move the limit.

**What it cost.** 24 bytes for each owner. After such a cancellation, a `restore` may fetch the whole session.

**Tests.** `OwnersList.NorForOneThatWasAbandonedBeforeMoreWritesThanAreRemembered`.
