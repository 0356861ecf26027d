# L55: blocks that are older than the zones were too wide for them

Found by independent testing, on real processes, at `514e66c`.

**How it showed.** Fourteen racks with sessions on them were given eight unequal zones. The loss of the largest lost old blocks, and
new ones too, and `status` had raised no alarm.

**The first part of the fix** came with [L30](bug-L30-unequal-zones.md). The open extent is rolled to a narrower code, so new blocks are
safe, and old ones get further fragments until they outlast every zone. That needs k of their slots outside each zone. With zones of
7, 1, 1, 1, 1, 1, 1 and 1 racks, only seven racks are outside the large one, so blocks with k = 8 were still lost with it.

**The second part.** Eight fragments must lie in seven racks, so two must share one. The steward adds a *guest* to the sealed extent: one
more slot, and so one more parity row, in a rack that may have a slot already. It adds as many as the zone's loss would leave too few, on
nodes that have room. A guest is filled, read, moved and freed by the code that does so for every slot.

**Why it is safe.** A guest only adds fragments. It is left out of every count that stands for racks: a block's n, the copies of a header,
the margins that `status` and `ok-to-stop` go by, and the fragments that make another a surplus. It counts only for whether a block can
be read at all, and for zones. Only a sealed extent may have one, so it never votes.

**Options that lost.** A second, narrower code for a sealed extent would have changed every reader, and the collector. A steward that
wrote the blocks anew would fence their owner. Moving one of the large zone's slots into a shared rack would have cost a spare slot,
and a wide code has too few of those.

**Three more faults, found on the way.**

- A drain that gave up a slot could take the last spare fragment from outside a zone. It now waits until a guest has taken its place.
- By reasoning, the alarm could be ten minutes late if the eighth zone came with a node that repair could not use. A change of the
  zones now brings a pass for every session that has a crowded extent.
- After a pause of repair, a crowded session could wait ten minutes to be spread.

**What no fix can change.** Between the labelling and the end of the copying, the fragments lie where they were written, and the large zone
may have too many. The same holds while the other zones have no room. `status` raises its alarm for that time.

**Tests.** `OneLargeZone.IsNotNeededByOlderBlocksIfTheOtherRacksAreFewerThanTheirCodeNeeds`, which was the expected failure, and `Guests.*`. The simulator's
checkers count no guest as a rack. The campaign and the histories also passed with a patch that made nearly every sealed extent need guests.

**The cost** (reasoned). A guest holds one more fragment of each block, an eighth of its size, and all the extent's headers. A holder in
the manifest has one more field, `guest_in`. Earlier builds read such a manifest, and take the guest for an ordinary slot, so their
stewards may overstate a margin by the number of guests. An extent may now grow to 64 slots. Earlier builds refuse one of more than 32,
which takes a `max_k` near 16 or above.
