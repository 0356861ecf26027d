# L21: a second Helm release took the names of the first one's nodes

Found by the outside review of `0f9f5e8`.

**How it showed.** The first release's sessions could not be resumed, and those with a time to live were deleted in use.

**Cause.** The chart gave every release the same cluster, and a new node replaced any member of its name, even one that was serving.

**Fix.** Each release has a cluster of its own. A new node first pings the member whose name it has, for 3 s. If that answers,
the node raises an alarm and does not join until it is restarted. It does not try again by itself, because it would then take
over at the member's next restart.

**Tests.** `*second_release*`, `MembershipTest.ANewIdTakesTheName*`, and `test_each_release_is_a_cluster_of_its_own*`.

**Cost** (reasoned). A machine that replaces another by name at a new address joins 3 s later. A release that was installed
earlier needs `cluster: shardkeep`. A member that is silent for those 3 s is still replaced, as a dead one must be.
