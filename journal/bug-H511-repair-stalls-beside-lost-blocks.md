# H511: repair stalls beside lost blocks

Open. In histories 56838287328 and 56838291796 of `7f13f3ad`, far more racks die than the tolerance covers. After all faults have healed, a block that
can still be read stays in 6 racks of 8, or in 1 of 3, for half an hour. The steward reports "no free rack".

In the first, three holders of the block's extent have come back empty. They answer and are fit, yet the steward sends them no task in any pass.
The missing rack is another extent's. In the second, two moves begin and never end.

The cause is not known. `after_scan` puts a change of the manifest before all tasks, so a change that is planned in every pass and never made
would explain both. That is a guess.

The test is `RepairBesideLostBlocks.GivesTheOtherBlocksTheirParityBack`.
