# L2: a drain in a full cluster rolled sessions for ever

Found by the outside review of `0f9f5e8`. Sessions rolled 20,000 times a minute, and got no repair.

**Cause.** When too few racks had room, placement took a drained node before it took a full one. The steward rolled away
from that node, and got it again. A pass that rolls runs no task, so nothing was ever copied or rebuilt.

**Fix.** Placement takes a drained node only if the other racks are too few, even counting the full ones. That holds for
owners too: the node that is being emptied is often the only one with room, so a writer would have kept its drain from
ending. Other causes of endless rolls remain possible, such as a steward and a gateway that disagree about a node. So
after four passes that have tried to roll, one pass swaps and restores instead. That also mends a second fault: while
every roll failed, sealed extents got no new holders.

**Why it is safe.** Nothing is freed by a new rule. Both changes only choose among steps that were allowed before.

**Tests.** `FullCluster.*`, `Rolling.*`, and `test_a_machine_can_be_drained_onto_a_larger_one` on real processes.

**Cost (reasoned).** A cluster that has room only with its drained nodes refuses appends as *full*. A fifth roll in a row
waits for one pass.
