# H1280: a drain waited beside full nodes, although new racks had room

**How it showed.** `FullZones.HoldUpNoDrainOnceOtherZonesHaveRoom` failed for one seed or another whenever the sizes of the arena's entries changed (simulated). Ten minutes
after four empty racks were added, a drained node still held a slot, and the status said to add memory. No block was at risk.

**A wrong guess** was that both ends of the move were full, and each had a fragment that the other lacked. In the failing seed the target had everything.

**Cause.** The moves were kept because their old holders let blocks outlast a crowded zone, so the drain waited for the extent to be spread. A pass spreads only if it has no tasks.
But tasks for other slots kept meeting full nodes, and each such pass ended with the search for free memory.

**Fix.** If a drain awaits spreading, that search is followed by it.

**Test.** That scenario, with seed 20.
