# L726: an empty session that the snapshot lacked was neither named nor kept

**Found by** an independent test of [the safeguard](../../decisions/rollback/rollback-safeguard.md) on the real programs, by a model.

**How it showed.** The command named nothing, and a newer snapshot then had the session as lost.

**Cause.** Nodes listed only spared sessions with records, and an empty list ends the sparing.

**Fix.** They list all.

**Cost.** A create that was under way when etcd was lost is listed too, and its slots stay until it is given up.

**Test.** `Safeguard.SparesSuchASessionEvenIfItIsEmpty`.
