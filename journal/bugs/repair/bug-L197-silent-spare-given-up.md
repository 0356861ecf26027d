# L197: a move gave up a spare fragment for unverified ones

The simulator's random history 13002610 found it on `aaa91a4b`.

## How it showed

A bulk block has all its fragments, and one more on a spare slot whose node is down. Three of the others become corrupt,
and nobody notices. The spare slot then moves, and the manifest drops the silent node. When that returned with its memory,
the block stayed lost, although the spare fragment would have saved it. The damage is beyond the tolerance, but the
guarantees say that a lost block is readable again when its holders return.

## Cause

Only a slot that names several nodes is listed with `verify`. The other slots' listings count corrupt fragments as held,
so the block seemed to need nothing from the silent node. A trim, by contrast, verifies the copies that it counts on.

The same mistake was made wherever a node leaves a slot: when a silent incoming or parked node is removed, and when a drain moves or
vacates the slot of a live node that has a surplus fragment.

## The fix

Such a change now `counts_on_others`. Just before its swap, all the extent's nodes that answered verify their slots
(`verify_again.h`). The change is made only if each `integrity` is still that of the scan, as in
[L187](bug-L187-corruption-before-a-late-swap.md). Otherwise the next pass sees the damage, and rebuilds the block or keeps the node.

It applies if the slot has a surplus fragment, or if a silent node goes and the slot lacks a block that seems to have its n. It does not apply
to a block that lacks fragments. The slot either gets its own fragment of that, or the same pass has read the block and checked its checksum.

## Why each change is safe

- **The condition only puts changes off.** Each swap is one that the same scan would have made before, and it still fails if the
  extent's slots or the count of recoveries have changed. `spec/parking.pml` has the rule, and a planted bug without it.
- **These changes come last in a pass,** after any roll, other swap and task, so no rebuild of that pass waits for a checksum. They are made even
  if tasks have failed, because they rest on the scan alone. Meanwhile the manifest names one more node, which only keeps its fragments and its rack.
- **The verification counts as a task.** It takes none of the steward's places for scans, and news of a failure cancels it.
- **A slot that a rebuild needs is not held up.** If its incoming node is silent or full, that is removed at once, as before.
- **Only damage, a restart or silence puts a change off.** A node that stays silent is not listed by the next scan, and so is not asked again.
- **Every listing of a steward now carries `integrity`.** Earlier builds ignore it. Their nodes give none without `verify`, and are not checked.

## What remained

A fragment could go bad after its block was rebuilt earlier in the pass, and a slot whose list of parked nodes was full dropped a silent node
unverified. [One rule for freeing](../../decisions/repair/freeing.md) has since replaced this fix, and closed both.

## The cost

The loss of a usual slot adds no checksums, and neither does that of a spare one in the same pass, if every block is rebuilt. Otherwise the loss of a spare
slot has the extent's holders checksum it once, as idle work, after the session's rebuilds. Four of 14 slots are spare for bulk blocks, so that is about
two in seven of the extents that one lost rack touches. If the swap fails, as it does without etcd, each retry verifies again, in the end about every 30 s.
The effect on other sessions' latency ([H7](../flow/bug-H7-others-latency.md)) was not measured. A steward's listing is 10 bytes longer.

## An option that lost

The inventory could verify every slot of an extent in which any slot has an incoming node. That passed the first test too. But after a rack's loss it makes every
holder checksum every affected extent in each pass, and before any rebuild.

## Tests

`SilentSpare.*` and `SilentSpareOfFewRacks.*` in [silent_holders_test.cc](../../../tests/core/repair/silent_holders_test.cc) cover the move of a silent node, the
move of a live one, and the vacated slot. `DeadSpare.*` counts the verifications after a loss. No test shows the bug for a parked or an incoming node.
