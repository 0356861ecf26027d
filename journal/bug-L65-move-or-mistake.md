# L65: a new machine in the wrong cluster reports ready (open)

This is what the fix of [L6](bug-L6-mistyped-cluster.md) leaves.

**How it shows.** A machine is installed with a `cluster` or an `etcd` that names another working cluster, or with any wrong `cluster`
after its old name was forgotten. It answers `/readyz` with 200. A tool that waits only for that goes on to the next machine, while the
cluster that was meant has not been repaired.

**What was fixed.** L6's entry argued that a node which names an existing cluster cannot be told from one that is meant to. That was
too wide. If another cluster in the same etcd still has its name and address, the node now waits until it is forgotten there, as a
founder does. This costs a new node one read for each cluster in etcd (reasoned).

**Why no fix can close the rest.** Let one operator add a new machine to cluster B, and let another mean cluster A and type B's name and
etcd. The machine has the same settings, the same empty folder and the same answers from etcd in both cases. In the first it must get
ready, so it does in the second. Any further setting that names the cluster can be copied from B's file with the others. A machine that
was forgotten and then starts in another cluster has likewise taken exactly the documented steps of a move. Only cluster A knows whether
it is safe to go on, and `shardkeep ok-to-stop` asks it.

A client without `SHARDKEEP_CLUSTER` that hears only from another cluster's seeds is in the same position: those addresses are all that
it has been told.

**Tests.** `ReinstalledByMistake.*`, of which `IsNotReadyIfItWasForgottenFirst` is expected to fail.
