# L800: after a drain, the loss of one zone destroyed blocks

A model's review of `7c022a74` took it from the limits of L196's fix, and the simulator showed it.

**How it showed.** Eight zones were full, and the only room was in a zone at its limit. One node was drained. The loss of that zone then destroyed up to 95 of 296 blocks that would have outlasted it before.

**Cause.** A move into a crowded zone keeps its old holder while a block may need it. A drain of either node ended that wait, so that the slot could move on.

**Fix.** The drain now waits if a block outlasts the zone with the old holder's fragment and not without it. `status` says which room is lacking. The steward spreads the session
as soon as another zone has some, which it used to do only for a session that nothing held up.

**An option that lost.** To wait as any other move does, whenever the old holder *might* help. A block that depends on the zone anyway would then hold up a drain for nothing.

**Cost.** Such a drain does not end until other zones have room. `forget` still ends the move, since it gives up the node's fragments and leaves nothing to keep.

**Tests.** `FullZones.AreDrainedWithoutAnyBlockComingToDependOnTheRoomyZone` fails without the fix with all three seeds, and `FullZones.LoseNothingWithTheRoomyZoneAfterADrainThere` with one.
`FullZones.HoldUpNoDrainOnceOtherZonesHaveRoom` shows that the wait ends.
