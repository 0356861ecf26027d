# L42: once the small zones are full, the loss of the large one loses blocks

Open. Found by an independent tester, on real processes.

**How it shows.** Zones have 14, 1, 1, 1, 1, 1, 1 and 1 racks, and nothing fails while sessions take 70% of the room that `status`
gives. With the large zone, 55 of 131 sessions are then lost. At 30% none is. Until then `status` says that repair is idle.

**The cause.** [The fix of L30](bug-L30-unequal-zones.md) puts a slot of every extent into each small zone, so those fill first.
New extents then crowd the large zone, and repair finds no room to spread them.

**A cure** (not tried). Refuse a new extent as *full* if only a lack of memory would crowd a zone, and count room by zone. At the
least, `status` should say how many sessions would not outlast a zone.

**Tests.** `test_the_large_zone_may_be_lost_when_the_small_ones_are_full`.
