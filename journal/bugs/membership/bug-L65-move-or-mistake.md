# L65: a new machine in the wrong cluster reports ready

This is what the fix of [L6](bug-L6-mistyped-cluster.md) leaves.

**How it shows.** A machine is installed with a `cluster` or an `etcd` that names another working cluster, or with any wrong `cluster`
after its old name was forgotten. It answers `/readyz` with 200. A tool that waits only for that goes on to the next machine, while the
cluster that was meant has not been repaired.

**What was fixed.** L6's entry argued that a node which names an existing cluster cannot be told from one that is meant to. That was
too wide. If another cluster in the same etcd still has its name and address, the node now waits until it is forgotten there, as a
founder does. This costs a new node one read for each cluster in etcd (reasoned).

**The wrong guess** was that no fix can close the rest, because a mistake and a move leave a machine with the same settings. That held only
while one wrong word was enough to name another cluster, and while a node could found one.

**The fix** is that [identity is given](../../decisions/membership/identity-is-given.md). A mistake now needs another cluster's `etcd`, name and id all at once, which R15 assumes to be meant.

**Tests.** `ReinstalledByMistake.*`.
