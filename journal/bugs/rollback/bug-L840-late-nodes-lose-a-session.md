# L840: a session that only late nodes had could still be destroyed

**Found by** an independent test of the fix of [L721](bug-L721-session-on-late-nodes.md) on the real programs, by a model.

**How it showed.** The late nodes were back with all of the session, and `accept-restore` had yet to run again. `recover`, which the error advised, emptied it.
So did reboots that `ok-to-stop` allowed. A time to live that had been removed after the snapshot deleted it.

**Cause.** Only the collector knew that such a session is kept. Three other ways to give it up did not ask.

**Fix.** A recovery refuses, and names `accept-restore` and `rm`. A gateway refuses it too, for clients of 0.3.0. The session does not expire. A node without a disk that has records of it objects to its stop.
Eviction is left as it was, since that option cannot have changed since the snapshot.

**An option that lost** (reasoned). Holding it back like the others would be one state fewer. But some session has nearly always been deleted since the snapshot, so
every rollback would fail, and leave nodes unready. More in each slot would not help, since no slot answers.

**Cost.** A session that expired after the snapshot stays listed as lost until `rm`.

**Tests.** `LateNodes.*`.
