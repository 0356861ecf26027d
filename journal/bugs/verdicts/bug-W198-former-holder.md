# W198: a block that was lost for good comes back from a former holder

**Closed by [the two errors](../../decisions/verdicts/two-errors.md).** The manifest now remembers former holders, and a read asks them. The test is `FormerHolder.KeepsABlockFromBeingCalledLostWhileItCanBringItBack`. The rest is the entry from when it was open.

The simulator's random history 13002704 found it on `aaa91a4b`, as *returned*.

## How it shows

A slot moves away from a silent node. Its new holder and others then lose their memory, and a read says *lost* without
`may_return`. The former holder returns, and repair happens to give it the same slot again. The block is then readable,
with the right bytes. But without `may_return` a block is promised to be gone, and the application has been told to
compute it again. No data is lost, and no read returns wrong bytes.

## Cause

A read judges by the nodes that the manifest names, and the former holder is no longer one of them. It keeps its
fragments until etcd has proved them to be garbage (R13). If it adopts the slot before that, they count again. In the
history, it was named 120 ms after its start. The window lasts longer if it cannot reach etcd.

## An attempt that failed

Before each swap, the steward asked every newly named node whether it still had that slot, and left the move out if so.
The node could then take the slot only once it had freed it. The test and its control both passed.

But it caused a worse bug. A former holder that cannot reach etcd frees nothing, and in a small cluster it may be the
only free node. A critical block then still had 11 of its 12 fragments after half an hour, where repair otherwise restores it.
The change also added a round trip to every swap that begins a move. And its whole effect on a lost block was to let the
only fragments go that could have brought it back. So it was not kept.

## Options that were not tried

- Asking only if the session has a lost block would make the stall rarer. It would remain for that session's other blocks.
- The node could discard the slot when it is named again. But it cannot tell that from a late request of an earlier move, or from
  the recall of a parked node, so it might free the only copy. It would need a proof from the steward, which is a new way of freeing.
- The manifest could remember each silent node that it gives up, until that has freed the slot or is forgotten. Reads would then
  say `may_return`. This destroys nothing, and looks like the right cure. It changes the format, and needs a bound on the list.

## Tests

`FormerHolder.BringsBackNoBlockThatWasLostForGood` in [silent_holders_test.cc](../../../tests/core/repair/silent_holders_test.cc) is
an expected failure. In its control, the node has freed its fragments before it gets the slot.
`RepairTest.AFormerHolderWithoutEtcdTakesItsSlotAgain` passes, and fails with the attempt above.
