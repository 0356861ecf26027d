# L605: one power cut since the snapshot made a rollback lose writes

**Found by** an independent test of the real programs, by a model.

**How it showed.** After a power cut, a planned reboot and a rollback, later writes were missing. A time to live that had been removed came back,
and deleted the session.

**Cause.** An extent was joined to the log only if it named the one before it, or had the same count of recoveries. Only the revival's own extent
bridged the two counts, and it was soon dropped. [W501](bug-W501-unlisted-truncation.md) had taken this for a matter of two recoveries.

**Fix.** The newest extent's [past](../../decisions/rollback/pasts.md) says which count the log has in each position, so no bridge is needed. That also ends what remained of W501.

**Cost.** See [the pasts](../../decisions/rollback/pasts.md#costs).

**Tests.** `PastsOnDisks.Join*`, `PastsOnDisks.Keep*` and `Census.*TwoRecoveries*`. The simulator's histories no longer excuse a session for having been
recovered since the snapshot.
