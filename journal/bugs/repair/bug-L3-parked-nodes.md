# L3: after one lost block, crashes destroyed the others

Found by the outside review of `0f9f5e8`. The same cause kept a drain from ending (H15).

**Cause.** A slot could name two nodes. While an extent had a lost block, one of those was the dead holder that might
bring it back. If the other then crashed too, repair dropped one of the two to make room, and it chose the replacement,
which had the only copies of the surviving blocks' fragments. That node freed them when it restarted.

**Fix.** A silent node that must make way is *parked* in a list of its slot ([R13](../../../docs/internals/protocol.md#r13)).
One rule now says whether a silent node may leave the manifest, for moves that are cancelled and for parked nodes alike.
So an incoming node that falls silent is also parked while a readable block lacks that slot's fragment.

**Why it is safe.**
- A parked node is named, so its collector frees nothing, and no other slot takes its rack.
- It is let go only after a whole inventory in which silent nodes could bring back nothing, and each block that lacks
  fragments has a verified one in that slot. The swap compares all of the extent's slots, and the slot's `move` changes
  with each recall, so a late swap cannot take effect after the node has returned and been parked again.
- The list holds four nodes. When it is full, repair drops a parked node only if that has been forgotten or replaced.
  Otherwise the slot stays as it is, and `status` says what to do. The exception is an extent in which silent nodes could
  bring back nothing: there the node that leaves is dropped, as before, so that repair goes on.

`spec/parking.pml` checks the rule for one slot, without the bound.

**Tests.** `EarlierLoss.*`, `Parking.*`, and the planted bug `ASilentNodeCountsAsEmpty`. [The random
histories](../../decisions/testing/histories.md) have the numbers of seeds.

**Cost (reasoned).** Manifests have a new field, which older nodes would ignore, so those must not share a cluster with
these. A parked node costs about 30 bytes in the manifest and one or two more writes to etcd. Its rack is closed to the
extent's other slots meanwhile.

**What lost.** With only two names, a slot must either lose data or stay empty. To drop the dead holder in place of the
replacement would break the promise that a lost block returns with its holders.
