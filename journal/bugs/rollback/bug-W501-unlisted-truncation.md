# W501: a restore undid a truncation, and did not list the session

**Closed.** Found by independent testing, in [the census](../../decisions/rollback/census.md).

**How it showed.** A simulated session was written, truncated and drained at random, and restored from any of its earlier snapshots. In 2 of 2,059
restores it came back longer than it was, with a lost block at its end, and the command listed nothing.

**The cause.** After two recoveries since the snapshot, the later extents may not join the log. The session was then listed only if one of them had records.
But an extent that only truncates is soon dropped, and a new time to live needs no record.

**The fix.** An empty extent counts as well, if it notes another length or a later time to live than the log has. Counting every empty extent
would list all idle sessions (reasoned).

**What remains.** The command listed the session in 654 of those restores, and its later writes were then given up although nodes had them. Each restore
counts as a recovery, so step 6 of the procedure, the new snapshot, matters.

**Tests.** `Census.*SuchRecoveries`, of which the two that expect a listing failed before.

**Later.** [The pasts](../../decisions/rollback/pasts.md) ended what remained. Those tests are now `CensusWithoutPasts`, for slots that 0.3.0 made.
