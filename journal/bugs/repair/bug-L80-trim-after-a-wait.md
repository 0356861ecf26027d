# L80: a trim that had waited freed what a block had come to need

**How it showed.** Random history 5500322 failed as *destroyed* on `514e66c`. A block with k = 5 and n = 6 had been demoted. At 71.3 s a trim verified
seven intact fragments, and asked etcd whether the holders were still the same. etcd was away. At 72.2 s two fragments were corrupted, which left five, so
the block could still be read. At 74.0 s etcd answered, and the trim freed one of the five. The checker was right.

Two failures were more than that bulk block tolerated, so the tolerance was kept. But repair destroyed a readable block, and R13 asks that the others have
*just* been verified.

**The cause.** Nothing limited the age of the verification. It grew while the trim waited for etcd, for a majority of the slots, or for the slowest slot's listing.

**The fix.** A trim that has taken more than 250 ms verifies again just before it frees, and frees only what was spare both times.

**Why it is safe.** It frees a subset of what it freed before, after the same steps in the same order, so `spec/freeing.pml` still covers it. The second listing
leaves no stamp, and does not ask slots that were silent in the first.

**What remains.** A fragment can still fail during the last verification, or while the release is on its way. No protocol can exclude that. The block had its
n fragments at that verification, so it is lost only if more fail than a bulk block tolerates.

**Tests.** `DelayedTrim.*`. Two fail without the fix, and the third needs a delayed trim to free what is spare.

**The cost** (reasoned). A slow or large trim checksums its fragments twice.

**Not chosen.** Giving up after a wait would never trim beside a slow etcd. Asking etcd first is the model's `BUG_TRIM_ON_STALE_MANIFEST`.
