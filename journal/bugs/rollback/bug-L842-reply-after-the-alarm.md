# L842: a node erased its data when it started against a rolled-back etcd

**Found by** an independent test of the real programs, by a model.

**How it showed.** The snapshot had the node as forgotten, and it had returned since. It started after the restore, logged that it frees nothing, and erased every
slot: in 4 of 60 starts, and in 42 of 48 if etcd stalled meanwhile. Other writers had raised etcd's revision.

**Cause.** The alarm stopped new transactions, and the replies to writes. A read that was already on its way passed, if its revision was high enough. The registration's
read then found the old forget, and carried it out.

**Fix.** Under the alarm, the catalog refuses every reply that it would not have asked for. That covers all callers' reads.

**Cost.** None is known.

**Test.** `RolledBackEtcd.MakesNoNodeThatStartsCarryOutTheSnapshotsForget`.
