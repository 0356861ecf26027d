# L725: a rollback to an older snapshot spoilt one to a newer

**Found by** an independent test of [the safeguard](../../decisions/rollback/rollback-safeguard.md) on the real programs, by a model.

**How it showed.** 0.3.0 had revived a session between two snapshots. After the upgrade, a rollback to the first and one append, a rollback to the second held
the session back, and `recover` discarded the append.

**Cause.** The revival's empty extent had no past, and was not joined. The first rollback put its own extent in that position, where the second snapshot has
the other as its open one.

**Fix.** A rollback's recovery now skips the positions of such extents, so later pasts have them as gaps. That costs nothing.

**Test.** `CensusWithoutPasts.LeavesThePositionOfARecoverysEmptyExtentToANewerSnapshot`.
