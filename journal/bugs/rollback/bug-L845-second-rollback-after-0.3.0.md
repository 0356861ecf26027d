# L845: after a recovery by 0.3.0, a second rollback stranded writes

**Found by** an independent test of the real programs, by a model.

**How it showed.** 0.3.0 had recovered the sessions between two snapshots. After the upgrade, a rollback to the first and some writes, another rollback to either
held sessions back, and `recover` discarded those writes.

**Causes.** [L725](bug-L725-position-taken-twice.md) puts a stand-in into the position of the recovery's empty extent. It had the count of the extent before it, so no
later past had that extent's final mark, and no vote has it either. And the extents that 0.3.0 placed state no count. That was read as 0, so a past with their true count
seemed to be of another history.

**Fix.** A stand-in gets the retraced manifest's count, which makes the extent before it a cut. An extent without a count matches any up to the snapshot's own, since every
later rollback's is higher.

**Cost** (reasoned). One more cut in such sessions' pasts.

**Tests.** `CensusWithoutPasts.FindsWritesBehindThePositionThatAnEarlierRollbackHasSkipped`, `Ancestry.GoesOnFromExtentsWithoutACountUnlessARollbackHasReplacedThem`.
