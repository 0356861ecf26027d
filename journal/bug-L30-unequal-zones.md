# L30: the loss of one of eight unequal zones lost every session

**How it showed.** With zones of 7, 1, 1, 1, 1, 1, 1 and 1 racks, all 60 sessions were lost with the large one. Found by an
independent tester, on real processes.

**The cause.** The code was chosen by the number of racks alone. An extent of 14 slots then had to crowd the large zone.

**The fix.** With eight zones or more, the code is narrowed until the usable racks can hold it with no more slots in a zone than a
bulk block can lose (`code_for_zones`). `status` shows that code.

**Tests.** `test_unequal_zones.py`, `Code.IsNarrowedUntilEightZonesCanHoldItAndNoFurther`.

**The cost.** Memory: that cluster gets k = 3, so a bulk byte takes 1.67 and not 1.25 (reasoned). Eight zones of two racks or more
pay nothing at the default tolerance. If the small zones are down or full, writes go on with the narrowest code and crowd the
large zone until repair can spread them. An extent that is older than the labels keeps its width.

**Still open.** That crowding can lose blocks. With four of the seven small zones full, writes are acknowledged and `status` raises
no alarm, and five minutes later the loss of the large zone makes 24 of 40 sessions unreadable (simulated).
`UnequalZones.LoseNothingWithTheLargeOneWhileSmallOnesAreFull` is expected to fail. No test has small zones that are down.
