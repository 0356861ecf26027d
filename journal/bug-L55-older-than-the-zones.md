# L55: blocks that are older than the zones can be too wide for them (open in part)

Found by an independent tester, on real processes, at `514e66c`.

**How it showed.** Fourteen racks with sessions on them were given eight unequal zones. The loss of the largest lost old blocks, and
new ones too, and `status` had raised no alarm.

**What is fixed,** with [L30](bug-L30-unequal-zones.md). The open extent is rolled to a narrower code, so new blocks are safe. Old ones
get further fragments until they outlast every zone. That works whenever k of their slots can lie outside each zone, as they did in
the tester's cluster. `status` raises an alarm for all other sessions.

**What remains.** With zones of 7, 1, 1, 1, 1, 1, 1 and 1 racks, only seven racks are outside the large one. The attempt above cannot
save a block with k = 8 there, and nor can any other repair. An operator can add one rack, or write the sessions anew.

**Why repair cannot do it.** Eight fragments must lie outside the zone, so either two share a rack, or the block gets a narrower code.
The first breaks the promise of distinct racks, on which every margin rests. The second needs a new record, since a fragment never changes
([R1](../docs/internals/protocol.md#r1)). Only the owner writes records, and repair promises to fence no owner. A cure therefore needs a new
format, in which a sealed extent has a second code that every reader knows. Even that would leave the time until the blocks are copied.

**Tests.** `OneLargeZone.*OlderThanItsLabel` pass. `OneLargeZone.NorIfTheOtherRacksAreFewerThanTheirCodeNeeds` is expected to fail.
