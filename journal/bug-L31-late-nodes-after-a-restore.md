# L31: a restore undoes a recovery until the newer nodes have started (open)

Found by an independent tester, as a hole in the fix of [L20](bug-L20-restore-undoes-a-recovery.md).

**How it shows.** A session is recovered by force, and written on nodes that joined after the snapshot. After the restore, its
first nodes start before those. A resume in between gets the session as it was before the recovery.

**Why no fix can close it.** The first nodes were down ever since the snapshot. They and the restored etcd are therefore in exactly
the state that they would have if no node had joined and nothing had been recovered, and then the session must open.

**What was done.** The nodes repeat their survey when a member joins, so the session becomes *lost* once a newer node has started.
They stop watching for that at their next restart. The procedure now starts the newer nodes first, and the
applications last.

**Test.** `ForgottenRecovery.IsNotUndoneBeforeTheyHaveStarted` is expected to fail.

**Cost** (reasoned). A survey for each new member, until the nodes that were told to trust etcd have restarted.
