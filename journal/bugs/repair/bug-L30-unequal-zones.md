# L30: the loss of one of eight unequal zones lost sessions

**How it showed.** With zones of 7, 1, 1, 1, 1, 1, 1 and 1 racks, all 60 sessions were lost with the large one. Found by independent
testing, on real processes.

**The cause.** The code was chosen by the number of racks alone. An extent of 14 slots then had to crowd the large zone.

**The first fix was half of one.** It narrowed the code until the usable racks could hold it with no more slots in a zone than a
bulk block can lose, but crowded the large zone as before if no code was narrow enough. With four small zones full, the loss of
the large one made 24 of 40 sessions unreadable, and `status` had raised no alarm (simulated).

**The fix.** With eight zones or more, the limit is a rule and no longer a preference.

- A new extent that cannot keep it is refused, as *full* or for too few racks, with advice. A rack that is late or has just failed is
  now better than a crowded zone. It used to be worse, so for five minutes after three nodes had crashed and restarted, new sessions
  were lost with the large zone. Independent testing found that on real processes, at `514e66c`.
- A steward's roll may break the limit only if its session already lacks the votes to lose a zone. Without that exception, a session
  would die with its small zones while seven racks stood idle. That exception was too narrow: see [L56](bug-L56-a-dead-small-zone.md).
- Repair and drains still give a sealed extent's slot to a zone at its limit, but they add fragments on spare slots until each block
  outlasts that zone. A drain waits if the slots would be too few. Refusing all such moves lost: the usual 15 slots in eight
  zones of three racks would be stuck after the loss of any zone.
- A crowded open extent is rolled even if the narrower one needs no new rack.
- The estimate of room, the message of `drain` and eviction count zones in the same way, and `status` raises an alarm for sessions
  that a crowded zone would take with it.

**Why it is safe.** Repair only adds fragments, and frees fewer: a slot beyond the limit no longer counts among those that make
another fragment a surplus. Clusters without zone labels, or with fewer than eight zones, place as before.

**Tests.** `UnequalZones.*`, `OneLargeZone.*`, `test_unequal_zones.py`, `Code.IsNarrowedUntilEightZonesCanHoldItAndNoFurther`.

**The cost** (reasoned). That cluster gets k = 3, so a bulk byte takes 1.67 and not 1.25, and most of the large zone stays empty.
Like any cluster of nine racks, it creates no session while a small zone is down.
With a tolerance of 4, eight zones can be too unequal for any code. If a whole zone falls silent and an extent needs
all zones, placement waits half a second before it narrows the code. A flapping zone gets new slots if the others have no place.

Blocks that are older than the labels keep their code. If the zones cannot hold it, they get guests: see
[L55](bug-L55-older-than-the-zones.md).
