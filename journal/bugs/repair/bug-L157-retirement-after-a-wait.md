# L157: a pass that had waited retired a holder in favour of a dead node

**How it showed.** Random history 9406752 failed as *destroyed* on `8134435`. A drained holder's slot had been copied, and a pass listed both nodes. It then waited 3 s for
other holders, which were dead. Meanwhile four more machines died, among them the one with the copy. The block still had its eight fragments, but the pass retired the
drained holder, which freed one of them. More racks had failed than the block tolerated, but repair destroyed a block that could be read.

**The cause.** Nothing limited the age of the listing on which a move was ended. It is the mistake of [L80](bug-L80-trim-after-a-wait.md), in the swap.

**The fix.** If its pass began more than 250 ms ago, a swap that lets one of a slot's two nodes go first pings the other. If one of those does not answer, or
has lost its memory since, the swap ends no such move. The next pass decides anew. Since [L187](bug-L187-corruption-before-a-late-swap.md), that node also verifies its copy again.

**Why it is safe.** It makes a subset of the changes that it made before, under the same condition in etcd, so the models still cover it.

**What remained.** Giving up a slot or a parked node rested on all the other slots, and those were not asked again. [One rule for
freeing](../../decisions/repair/freeing.md) has since replaced this fix, and closed that.

**An option that lost.** The member list had the dead node only as suspected. A node behind a broken link may be suspected all the time, so that would have held up drains.

**Tests.** `DelayedRetirement.*`.

**The cost** (reasoned). A long pass sends one ping for each move that it ends. If such a node has died, the swap's other changes wait for up to 3 s.
