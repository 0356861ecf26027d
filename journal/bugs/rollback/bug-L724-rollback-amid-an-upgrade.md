# L724: nodes of 0.3.0 freed the sessions that the command said were kept

**Found by** an independent test of [the safeguard](../../decisions/rollback/rollback-safeguard.md) on the real programs, by a model.

**How it showed.** etcd was rolled back when one rack of four had been upgraded. The command listed six sessions as kept, and the old nodes freed them within 15 s.

**Cause.** 0.3.0 spares nothing once it has entered the new epoch.

**Fix.** It never enters one. The request that begins an epoch has a new number, which 0.3.0 does not know. The epoch's record has etcd's id in a fourth word,
and another id where 0.3.0 looks for it. Such a node therefore keeps its alarm, and frees nothing. The command waits for it, and says to upgrade it.

**An option that lost** (reasoned). Asking every node for its version first would miss those that are down, or that the snapshot lacks.

**The command of 0.3.0** has a node of 0.3.0 begin an epoch in the old form, and those nodes then free later sessions, as that release's manual says. No program of this release
takes part in that, so none can prevent it. But the new command then said "kept" if any upgraded node had a slot. Each member now says whether it spares, and unless all do,
the command says "perhaps only partly there". It cannot count such a session's blocks, since nothing has the code of a first extent but the manifest.

**Cost.** `accept-restore` and the nodes must be of the same release. After a rollback, no node can go back to 0.3.0.

**Since [wire version 5](../../decisions/operating/wire-version-5.md),** the version in the cluster's id keeps such nodes out, and the false id is no longer written.

**Tests.** `test_a_rollback_beside_such_a_node_frees_no_session_that_the_snapshot_lacks`.
