# H511: repair stalls beside lost blocks

Open. In histories 56838287328 and 56838291796 of `7f13f3ad`, far more racks die than the tolerance covers. After all faults have healed, a block that
can still be read stays in 6 racks of 8, or in 1 of 3, for half an hour. The steward reports "no free rack".

In the first, three holders of the block's extent have come back empty. They answer and are fit, yet the steward sends them no task in any pass.
The missing rack is another extent's. In the second, two moves begin and never end.

A pass changes the manifest before it sends any task. In both histories every pass plans to cancel a move, the clearance refuses that,
and the pass ends there. By reading, the two disagree about the headers of lost blocks.

`b6a3bfd9`, on the branch `h511-trial`, lets such a pass plan again without changes, and both histories then pass. It was not taken, because 600
other histories did not end within three times their usual time, and that was not traced.

The test is `RepairBesideLostBlocks.GivesTheOtherBlocksTheirParityBack`.
