# L57: repair freed what kept blocks safe from a zone while one rack was stopped

**How it showed.** Thirty sessions were older than their zones of 6, 2, 1, 1, 1, 1, 1 and 1 racks, and repair had spread them. One small
rack was stopped with its memory. The large zone lost power, the rack returned, and 24 sessions were lost for good. Found by independent
testing of [L55](bug-L55-older-than-the-zones.md), on real processes.

**The cause.** Slots beyond their zone's limit were left out of the count for a surplus only if the slots that answered could outlast
the zone. One silent slot made that false, so the fragments that repair had added outside the zone looked like a surplus.

**The fix.** Such slots never count. A fragment is a surplus only if its block has n lower ones, with no more in any zone than it can
lose. That holds whoever is silent, and repair only frees less than before.

**Test.** `OneLargeZone.IsNotNeededByOlderBlocksAfterASmallOneHasBeenStoppedForAWhile`.

**The cost** (reasoned). An extent that cannot outlast its zone in any case keeps surplus fragments that it used to free.
