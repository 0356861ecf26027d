# W440: after a restore of etcd, *lost* overlooks slots that moved since the snapshot

**How it was found.** History 11522604838, at `acbb1a99`. The check of finality looks into every arena when a block is called *lost*.
A slot had moved from node 13 to node 15 after the snapshot. The restored manifest named node 13, which had freed it. Half a second after the
recovery a read said *lost*, while nodes 15 and 17 had the two fragments that the block needed.

**The cause.** The proof of a loss asks the holders and the former holders that the manifest names. A restore takes the later holders out of
both lists, and the retracing asked only the nodes that were named. The newer node keeps its fragments until it reads the recovered manifest.

**What a user saw.** Usually that node then frees them, so a block that could have been saved is gone. If repair gives it the same slot first, the block comes back
after it was called *lost*. `SlotThatMovedSinceTheSnapshot.*` shows that by delaying the node's read of the manifest. It takes a restore, and a
block whose moved and failed slots together exceed its parity.

**The fix.** [A census](../../decisions/rollback/census.md) of all members finds the slot, and the new manifest names its node. History 23494947892 had met the bug too.

A node could instead empty a holding of an earlier epoch when it adopts the slot. That makes *lost* final, but by destroying the fragment that could help.

**A failure of the checker, from the same campaign.** Seed 18595192189 said "a recovery ends not_found". A deletion had ended in doubt with its mark on half of the slots, and
the recovery finished it, as it should. The checker now accepts that if an open through the oracle agrees, which it does only if the session may have been deleted.
