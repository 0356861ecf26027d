# L187: a late swap freed the good copy of a fragment whose new one had become corrupt

**How it shows.** Random history 9602965 failed as *destroyed* on `def4956`. After five deaths a block had nine fragments. A pass verified both copies of a moving slot, and its roll then waited 6 s
for etcd. Meanwhile the new copy and one other fragment were corrupted. The swap retired the old holder, which freed one of the last eight good ones. That is far beyond the tolerance, but R13 forbids it.

**The cause.** The ping of [L157](bug-L157-retirement-after-a-wait.md) shows that the new holder lives, and not that its bytes are still intact.

**The fix.** If its pass began more than 250 ms ago, the node that stays verifies the slot again before the ping (`verify_again.h`). A verifying listing now carries
`integrity`, a value that changes whenever the slot drops something as corrupt, and at a restart. The move ends only if the value is still that of the scan's first page.
A late roll ends no such move, because an owner may be waiting for its seal.

**The same mistake elsewhere.** After a swap had failed, `end_shortages` ([L175](../space/bug-L175-moves-onto-full-nodes.md)) could retire a holder without even the ping, and so in favour of a dead node.
It now only ends moves whose leaving node it parks.

**Why it is safe.** A swap makes a subset of the changes that it made before, so the models still cover it. Only damage, a restart or silence puts a move off, and
a long wait does not. The verification has no deadline beyond 6 s for each page, so a large slot still moves.

**An option that lost.** The two listings could be compared record by record. But an owner that keeps overwriting would then hold up a drain.

**A failed attempt.** The second listing had no stamp at first. It was then given up as lost after 3 s, where a scan's gets 6 s, and a move to a slow node never ended.

**What remains.** A copy can still go bad after its last verification: while other nodes finish theirs, or while the swap is on its way to etcd. No protocol can exclude
that, since something is always checked last. A node of an earlier build gives no `integrity`, and is only pinged.

**Tests.** `DelayedRetirement.*`, `LongMove.*` and `RepairTest.AMoveOffAFullNode*`.

**The cost** (reasoned). A pass of over 250 ms has each new holder list and checksum its slot once more, as idle work. That delays the retirement and the swap's other changes, by up to 6 s
if the node has died, where it was 3 s. After a late roll, the move takes another pass. `Listing` has one more field, which earlier builds ignore.
