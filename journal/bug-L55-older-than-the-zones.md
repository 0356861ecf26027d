# L55: blocks that are older than the zones can be too wide for them

Open. Found by an independent tester, on real processes, at `514e66c`.

**How it showed.** Fourteen racks with sessions on them were given eight unequal zones. The loss of the largest lost old blocks, and
new ones too, and `status` had raised no alarm.

**What is fixed,** with [L30](bug-L30-unequal-zones.md). The open extent is rolled to a narrower code, so new blocks are safe. Old ones
get further fragments until they outlast every zone. That works whenever k of their slots can lie outside each zone, as they did in
the tester's cluster. `status` raises an alarm for all other sessions.

**What remains.** With zones of 7, 1, 1, 1, 1, 1, 1 and 1 racks, only seven racks are outside the large one. No placement saves a block
with k = 8, since a rack holds one fragment of it. The block has to be written again with a narrower code. Only a session's owner
can write a record, so a steward would have to fence the owner to do that. It has not been tried. An operator can add one rack, or
write the sessions anew.

**Tests.** `OneLargeZone.*OlderThanItsLabel` pass. `OneLargeZone.NorIfTheOtherRacksAreFewerThanTheirCodeNeeds` is expected to fail.
