# L175: repair stayed stuck on full nodes beside empty ones

**How it showed.** Two racks of a full cluster of 16 lost power, and empty machines took their place 15 s later. Repair never used those, and `status` went on
asking for more memory. Two further racks, minutes later, destroyed 117 blocks. Independent testing found it on real processes, on `8134435`.

**Causes.**

1. Meanwhile repair had begun to move the slots onto the only free racks, which were full. Nothing ever redirected a move whose new holder answered.
2. A stuck session did leave full nodes, but only with all its extents at once, only for a rack that none of them used, and only while no slot was moving. Nor would it
   go to a node that had just failed, which is what a machine is after a power cut.

**The fix.** A steward that is stuck on full nodes, and cannot leave them in that way, asks up to 64 members for their free memory. It then moves single slots of sealed extents to nodes that have room for all that
they hold and lack (`end_shortages`). If the slot is moving already, the same swap ends that move.

**Why it is safe.** The swap only combines changes that R13 has already. The full node becomes the holder only if it has every header, and all that the old holder has shown.
A node that leaves the slot is parked if it is silent or may have anything, so nothing is freed. No zone got more crowded, until [L196](../repair/bug-L196-room-only-in-a-zone-at-its-limit.md).

**Failed attempts.** Moving single slots before trying the whole session left the full node in the open extent, which `FullHolder.*` caught. And at first every slot moved that had just been refused a fragment. That spent the only empty racks on slots which already had a fragment of some short blocks, and
those stayed short in one seed of four. Now the slots that lack the most go first, and only as many as a block lacks fragments.

**What the fix broke.** In seed 9712222 of the campaign, a steward began and cancelled the same move every 36 s, because the new node refused a larger fragment of another extent.
Such a node is now passed over. `MovesInVain.*` replays that seed, so it tests this only until the simulator's runs change.

**Tests.** `FullTargets.*`. Without the fix, 7 of the 8 cases with a power cut failed. With it, all four stories passed with 40 seeds each.

**Limits** (reasoned). A move is not redirected while each of its two nodes has a needed fragment that the other lacks. It then waits for free memory on the new one, and `status` says so.

**The cost** (reasoned). A stuck session sends up to 64 more pings for each try, which is every 20 to 45 s. Its extents may end up on different racks. No format changes.
