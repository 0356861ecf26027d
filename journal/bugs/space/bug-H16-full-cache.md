# H16: a full cache did not evict after failures

**How it showed.** With three of eleven racks down, writes failed beside idle sessions. After a power cut in half of the racks,
the remains of lost sessions filled the others for good. Found by the outside review of `0f9f5e8`.

**The cause.** With fewer racks than a new extent needs, the cluster counted as empty. And an eviction needs the session's
majority.

**The fix.** With too few racks, the fullest one decides, unless so few answer that the node may be cut off. A session that has
lost its majority is deleted once its nodes say themselves that no majority can return, in the open extent or in any reserved
successor, and only if its manifest is unchanged (`eviction/remains.h`). No owner can then have a write acknowledged, and a
recovery would have changed the manifest.

**Tests.** `FullCache.*`, and `Eviction.ASessionWhoseNodesMayReturnIsNotTakenForRemains`.

**The cost.** An evictable session that is lost can be salvaged only until memory is short (reasoned).

**The campaign had to learn this kind of eviction.** Seed 1692 failed because its watch knew an eviction only by the deletion mark, which a
session without a majority cannot have. It now also accepts a deletion once the slots themselves have said that their majority is gone. The
least idle time is checked as before, and any other deletion without a mark is still a violation.

**Machines that never return.** At first, a session that was lost with them was not evicted even once they were forgotten. With seven of 14
replaced, its remains filled the other seven (simulated). Now a vote also counts as lost if its node is in neither the member list nor etcd's
member records, which is the proof that expiry already used. That is safe because the list must have shown the loss for the least idle time,
so nobody has used the session since. The deletion also fails in etcd if one of those nodes has registered again, unless a successor had taken its name. A forgotten node that serves
clients without the evicting node's knowledge escapes this, as it does for expiry, and operators are told not to forget such nodes. The campaign's watch
counts those votes too. It costs each evicting node one read of the member records for each change among the members (reasoned).
