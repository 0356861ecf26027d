# L8: a steward that could not work kept the job

**How it showed.** A node restarted without etcd, or had a few broken links, and stayed the steward of its sessions. Nothing
repaired them, later failures destroyed 7 to 9 in 100, and `status` called readable blocks lost. The outside review of `0f9f5e8` found it.

**Cause.** The steward was chosen among the holders that are up, and being up says only that somebody hears the node. The
steward also took holders that only it could not reach for gone.

**Fix.** A node [announces a graded handicap](../../../docs/internals/repair.md#a-steward-that-cannot-work) in gossip, and the
stewards, the sweeper and the node that runs surveys for `/readyz` are chosen among those with the least. A scan that has
missed a holder which is up reports no new loss. Only the choice of the steward changes, and two stewards at once were safe
before (R14), so the models are unchanged.

**The option that lost.** A node could announce every failure of etcd. In an outage of etcd all sessions would then pass from
holder to holder, with a scan each time. So a node first asks three others whether they can reach etcd.

**Tests.** `StewardWithoutEtcd.*`, `OneBrokenLink.*`, `one_node_that_restarts`, `few_others`, and `Handicap.*`, which has the
twins.

**Cost (reasoned).** A member's record in gossip has one more field. Each change of a handicap makes the stewards scan the
sessions that name the node. Repair begins 8 to 40 s late. Both ends of a broken link get new data only if no other node can
take it. If a holder is up but answers no other holder, its sessions are not known to be whole until that ends.

**Runs (simulated),** at `a9e6f39`, which also has the fixes of L7, L9, L10, L14, L15, T1 to T3, H9 and H18. Of 20,000 fresh
seeds one failed, 7002330: an idle client tried replaced nodes for 6 s each, and timed out. Of 2,000 random histories four
failed. Two involve a restore of etcd, and in two `recover` timed out, as it did before. None was about repair or `status`.
