# L16: sessions that crowded a zone were never spread again

Found by the outside review of `0f9f5e8`.

**Cause.** Placement crowds a zone when it has no other racks, and zones may be labelled after sessions were placed.
Nothing looked at zones afterwards.

**Fix.** When a session needs no repair, its steward counts each extent's slots by zone (`repair/rebuild/zones.h`). If a
zone has more than a bulk block can lose, and a rack with room lies in a zone that has fewer, it rolls the open
extent and moves slots of the sealed ones. Tries without success come ever later, up to ten minutes apart.

**Why it is safe.** These are ordinary moves (R13), from holders that stay until their copy is complete. Each lowers the
excess of one zone and causes none in another, so they end.

**Tests.** `Zones.*`, `CrowdedZones.*`, and `test_the_loss_of_one_of_eight_zones_loses_nothing_once_repair_is_idle`.

**Cost (reasoned).** Labelling the zones of a cluster that has data now moves slots, at the lowest priority of repair.
`status` does not show crowded sessions, so it may say "idle" in the seconds before their next pass.

**The first fix was half of one,** as a run of the audit showed. It passed over racks that had failed in the last five
minutes, and only the routine pass looked again. So after two zones had restarted, the loss of a third lost blocks for up
to 20 minutes. Now such a rack will do unless it flaps or has a handicap, and a node's return brings a pass of each session
that could then be spread. With eight zones or more, placement takes those racks too, since
[L30](bug-L30-unequal-zones.md). The tests are `CrowdedZones.ZonesThatReturn*` and `test_zones_that_return.py`.
