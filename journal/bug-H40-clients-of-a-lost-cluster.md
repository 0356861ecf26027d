# H40: clients do not follow a cluster that is founded anew (open)

Found by an independent tester. The fix of [L6](bug-L6-mistyped-cluster.md) caused it, and stays because L6 gave wrong answers.

**How it shows.** After etcd is lost without a snapshot, an existing client's calls fail as *unavailable* until it connects again.
The error says so, and so does the procedure.

**Cause.** A client stays with its cluster's id, and the new cluster has another.

**An idea that was not tried.** The client could follow a new id under the same name once all its seeds agree. But a seed that has
moved to a namesake on another etcd looks the same, and would answer *not found* for sessions that exist.

**Test.** `EtcdWithoutASnapshot.LetsAnOldClientWorkAgain` is expected to fail.
