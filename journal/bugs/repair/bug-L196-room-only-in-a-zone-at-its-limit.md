# L196: repair stayed stuck on full nodes if the only room was in a zone at its limit

**How it showed.** Eight zones of two racks are full, and two racks die. Two empty racks are then added to a third zone. Repair never used
them for the extents that had two slots in that zone, so their blocks stayed short of parity, and `status` went on asking for memory.
Independent testing found it on real processes, on `aaa91a4b`. That script is lost, and this story was rebuilt in the simulator.

**The cause.** The moves of [L175](../space/bug-L175-moves-onto-full-nodes.md), which end a shortage, never gave a zone more slots than a bulk block can lose.

**The fix** has three parts.

1. Such a move may go to a zone at its limit if no other has room, as the move of a dead slot may.
2. A move does not end while a block may need its old holder to outlast a crowded zone (`keeps_for_a_zone`). Both nodes then keep the slot.
3. Spreading a session asks a target only for room for the extents that crowd a zone. It used to ask for room for the whole session's share.
   With fewer than eight zones it still does, because no extent counts as crowded there (`CrowdedZones.NothingMovesToAZoneWithoutRoomWhileThereAreFewerThanEight`).

**Why it is safe.** The first part only names a further node. The second frees the old holder only once each block that it may have has k
fragments outside the zone, counting those that have arrived at their destinations. So the move takes no fragment out of the other zones
that a block needs there, and a block that outlasted a zone before still does. Keeping a node is always allowed by R13, so the models
are unchanged. Two moves cannot wait for each other, because a copy counts as soon as it has arrived. No open extent is touched, so no vote moves.

A block that was short gets its parity in the crowded zone. It then outlasts two racks again, but still not that zone, and `status` raises
its alarm for crowded sessions. When another zone has room, the steward spreads the extent as after [L16](bug-L16-crowded-zones.md), and the open moves end.

**Failed attempts.** Each was run with 40 seeds.

| Attempt | What broke |
|---|---|
| The first part alone | A slot takes along fragments of blocks that lacked nothing, and the full nodes cannot make up for them. In 9 seeds, the zone's loss then destroyed up to 22 blocks that had been safe |
| Keeping the old holder only for these moves | A full node that was down for 10 s was replaced like a dead one, and its fragments were freed although the zone's loss needed them. That was so before this fix too |
| First moving the slots that crowd no zone | That spent the empty racks on slots that lacked little, and 2 seeds stayed stuck |
| Leaving out the third part | In 2 seeds, a session that nearly filled its nodes was never spread onto empty ones of the same size |

**Tests.** `FullZones.*`. Without the fix, all but the controls fail.

**Limits** (reasoned). Forgetting the old node ends the move even if a block then depends on the zone. So did a drain, until [L800](bug-L800-drain-ends-a-held-move.md).
Single slots move only in sealed extents, as before, and `leave_full_nodes` still crowds no zone. So a block in the open extent that lacks a
fragment may have to wait for the next roll. After the loss of a rack, the extents that it touched are sealed.

**The cost** (reasoned). While a move is held open, its slot takes memory on two nodes, and a dead holder stays in the manifest. Where a zone is
crowded, a move may take one more pass and one more write to etcd. No format changes. A steward of an earlier build ends such a move at once.
