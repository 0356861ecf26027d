# L56: with one small zone dead, appends stopped and votes were not restored

**How it showed.** The zones had 7, 1, 1, 1, 1, 1, 1 and 1 racks, and one small one was dead. Appends failed for good once the open
extent had 32,768 records. If another node rebooted, its vote was never restored, and the loss of three racks long afterwards lost
all 20 sessions. Found by independent testing of [L30](bug-L30-unequal-zones.md), whose fix had caused it, on real processes.

**The cause.** That fix refused every roll that would crowd a zone, unless the session could not have lost a zone anyway. It kept the
promise about zones at the expense of those about racks.

**The fix.** Any roll may crowd a zone if racks that are down leave it no other way. Full racks are no such excuse, and the answer is
then *full*. The steward asks for such a roll when a vote is lost, but not for a drain or a flapping node.

**Why it is safe.** The new extent is the narrowest one and uses every rack that the other zones have. The slots beyond the limit are
its last, so blocks avoid them. With two small zones dead, the session still outlasts the large one. With three it cannot, and could
not before. `status` raises its alarm meanwhile, and the steward rolls again when racks return.

**A failed attempt.** At first the owner used those slots like any spare one. With four small zones full and a fifth down, it filled
the cluster with blocks that depended on the large zone, and repair had no room to spread them later. The code now says how many
slots crowd a zone (`crowding_slots`), and the owner writes no block to them while another slot is full.

**What the fix broke.** The search chose to crowd a zone as soon as it knew of the dead rack, and kept to that when other racks then said that
they were full. Up to 7 of 9 slots went to the large zone, whose loss lost 7 of 12 sessions. Further testing found that on real processes, and
saw none lost in three runs with the cure: the search now asks at every step whether full racks are the reason. The simulator had missed it
because its nodes answered too quickly (`SmallZonesFullAndDownWithSeveralWriters.*`).

**Tests.** `DeadSmallZones.*`, `SmallZonesFullAndDown.*`, `OneLargeZone.MayBeSplitUpWhileASmallOneIsDead` and
`OneLargeZone.IsNotNeededByWhatIsWrittenWhileTwoSmallOnesAreDead`.

**The cost** (reasoned). The manifest has one more field, which earlier builds ignore. A roll waits half a second for the dead racks
before it crowds a zone. While one small zone is down and several more are slow, a block can land on a crowding slot. It then depends on
the large zone until repair has spread it. New sessions were still refused while a small zone was down, until [H121](bug-H121-unequal-zones-refuse.md).
