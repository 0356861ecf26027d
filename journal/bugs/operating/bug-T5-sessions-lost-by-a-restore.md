# T5: `status` did not name the sessions that a restore of etcd had lost

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

Found by the outside review of `0f9f5e8`.

**Cause.** A restored manifest may name only nodes that have long freed the session. They are up and in the same incarnation,
so the sweep took it for granted that one of them was its steward.

**Fix.** After a restore, nodes note in the cluster's settings that there was one. From then on the sweep asks each session's
expected steward for its slot. If that is gone, and a linearizable read shows the same manifest, the session is treated like any
other that may have no steward.

**Test.** `Status.NamesTheSessionsThatARollbackOfEtcdHasLost`.

**Cost** (reasoned). In a cluster that has ever been restored, a sweep takes one more round trip for each session.
