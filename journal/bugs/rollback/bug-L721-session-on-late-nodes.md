# L721: late nodes freed a session that had been called lost

**Found by** an independent test of [the safeguard](../../decisions/rollback/rollback-safeguard.md) on the real programs, by a model.

**How it showed.** Drains had moved a session to nodes that joined after the snapshot, and those were paused during `accept-restore`. It was listed
as lost. The nodes came back with all of it, and freed it.

**Cause.** A session of which no member has anything is taken for deleted, and its manifest then counted as an ordinary one. No later run looked again.

**Fix.** Nothing of such a session is freed until it is deleted or recovered, and each run retraces it again if records have turned up. Waiting for it
lost (reasoned): some session has always been deleted since the snapshot, so every rollback would need the flag.

**Cost.** Its leftover slots keep a drain from ending until it is removed.

**Test.** `LateNodes.KeepTheSessionForTheNextRun`.
