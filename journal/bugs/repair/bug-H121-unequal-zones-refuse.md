# H121: unequal zones refused sessions and held up drains without need

**How it showed.** A review of [L30](bug-L30-unequal-zones.md) and [L56](bug-L56-a-dead-small-zone.md) suspected these, and the simulator
confirmed them, with zones of 7, 1, 1, 1, 1, 1, 1 and 1 racks.

- No session could be created while one small zone was down, although 13 racks were up.
- With a tolerance of 4, none could be created at all.
- A drain of a small zone never ended. Nor did one in the large zone while a small one was dead, although the large one had free racks.

**The cause.** Those zones count as nine racks, or as ten with a tolerance of 4, and the narrowest code needed nine or eleven. And a drain
never rolled an extent into one that crowds a zone, even if it was just as crowded before.

**The fix.** If only the zones stand in the way, an extent gets k = 2 and so one slot fewer, as after the drain of
[H31](bug-H31-drain-at-the-fewest-racks.md). A drain may roll a crowded extent if each drained node has a successor that makes no zone more crowded.

**Why it is safe.** The narrower extent keeps the limit of every zone. Letting a creation crowd a zone lost, because a hedged write could
then depend on that zone.

**What is still refused.** While two small zones are down, that cluster creates no session, and a tolerance of 5 or more may need more equal
zones. A creation needs enough racks, the guide to sizing says how zones count, and so does the error.

**One more fault, found on the way.** The alarm for crowded sessions overlooked an open extent that was known to be empty, although the
session would have lost its majority with the zone. It now goes by the manifest (`OneLargeZone.SavesASessionWhoseOtherZonesFailOneByOne`).

**Tests.** `OneLargeZone.IsNotNeededBySessionsThatAreCreatedWhileASmallOneIsDown`, `OneLargeZone.IsNoObstacleToAToleranceOfFour`,
`OneLargeZone.IsNotNeededAfterASmallOneHasBeenDrained` and `DeadSmallZones.DoNotHoldUpADrainInTheLargeOne`.

**The cost** (reasoned). While one small zone is down or full, a bulk byte in a new extent takes 2 and not 1.7, and a critical one 3 and not 2.3.
