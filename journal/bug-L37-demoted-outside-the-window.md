# L37: a late promotion passed over blocks that were demoted outside the window

**How it showed.** A tester attacked the fix of L12 on real processes. Blocks were demoted outside the critical window, and a truncation
in a full cluster brought them into it. They stayed bulk after there was room, and three racks destroyed them.

**The cause.** Every demotion by the caller was noted as a request to stay bulk inside the window.

**The fix.** Only a demotion inside the window is noted so. It costs nothing.

**Tests.** `Demotion.OutsideTheWindowDoesNotStopALatePromotion`.

**What remains (L36, open).** The note stays when such a block leaves the window. If a truncation brings it back at a time when it cannot be promoted,
it stays bulk, and `info` says so. An overwrite cures it. `DemotedInTheWindow` shows this. No fix has been tried: the append that moves
the window could void the note, and compaction would have to keep that fact.
