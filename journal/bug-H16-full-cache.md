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

**The cost.** An evictable session that is lost can be salvaged only until memory is short (reasoned). Machines that never answer
again prove nothing, so a session that lost its majority with them still needs `shardkeep rm --force`.

**The campaign had to learn this kind of eviction.** Seed 1692 failed because its watch knew an eviction only by the deletion mark, which a
session without a majority cannot have. It now also accepts a deletion once the slots themselves have said that their majority is gone. The
least idle time is checked as before, and any other deletion without a mark is still a violation.

**Still open.** A session that was lost with machines that never return is not evicted, even once they are forgotten.
With seven of 14 replaced, the
remains fill the other seven, and new sessions are refused until the old ones are removed by force (simulated).
`FullCache.EvictsWhatWasLostWithMachinesThatNeverReturn` is expected to fail.
