# L603: a rollback brought back a write that a revival had discarded

**Found by** an independent test of the real programs, by a model.

**How it showed.** The power failed under load, and one rack lasted 50 ms longer. After a later rollback of etcd, `accept-restore` said
"Lost: 0", and no block could be read in up to a third of the sessions.

**Cause.** The late disk alone had the mark of a write in doubt. The revival did without it, and the record was freed. Only etcd knew where
the revival had cut. Retracing took the highest vote, which named a record that nobody had, and such a gap hides every older block.
A time to live in doubt came back in the same way.

**Fix.** Every later slot has the cut in [its past](../../decisions/rollback/pasts.md), and a cut beats any vote. Keeping it only in the revival's own extent would
not do, since that extent is often empty and goes at the next roll. [The safeguard](../../decisions/rollback/rollback-safeguard.md) would now name such a session too.

**Cost.** See those two entries.

**Tests.** `PastsOnDisks.Beat*`, and `shardkeep-sim --rollbacks`.
