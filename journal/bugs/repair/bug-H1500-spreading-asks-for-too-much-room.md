# H1500: a drain waited for a spreading that asked for too much room

**How it showed.** `FullZones.HoldUpNoDrainOnceOtherZonesHaveRoom` passed for its own three seeds, and failed for 23 of 30 others with sessions of 256 blocks (simulated). After the fix of
[H1280](bug-H1280-a-drain-waits-for-a-full-target.md) it still failed for one of twelve. A drained node kept a slot although new racks were nearly empty. No block was at risk.

**Cause.** The drain waited for the extent to be spread. A target of that had to have room for the largest load of any of the session's nodes, which was nearly a whole arena. The slot that
would move is a high one, and had less than a third of that.

**Fix.** A target needs room for what the slot's own holder has, and that room is set aside for the rest of the swap. All 30 seeds pass.
The first version moved empty spare slots to nodes that were too small for any fragment, so a target also needs room for one.

**Test.** That scenario, with seed 17.
