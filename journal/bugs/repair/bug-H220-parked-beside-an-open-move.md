# H220: a drain never ended if its node was parked beside a move that stayed open

Independent testing found it on real processes. It came with the fix of [L196](bug-L196-room-only-in-a-zone-at-its-limit.md).

**How it showed.** A cluster with zones is full, and two racks die. Their slots move into a crowded zone, and those moves stay open. One of the
new holders crashes, and a third node takes its place. It then returns, and the operator drains it. The drain stays at some slots left, while
`status` calls repair idle and gives no reason. No block is lost.

**Cause** (from reading the code). The crashed node was parked. A slot releases or recalls its parked nodes only when it is not moving
(`recalls_or_unparks` in `slot_assignment.cc`), and this move never ends. So the parked node keeps its fragments and its rack.
For the same reason it would not be recalled for a lost block while both other nodes answer. No run has shown that.

**The fix.** A move that is held open releases its parked nodes once no block needs them, and it ends if a lost block needs one that has returned.
With that change the drain ended in both of two runs.

**Why it is safe.** Parked nodes are released by the same rule as in a slot that is not moving (R13). Ending the move for a recall gives up protection against the loss of
a zone for a block that is lost now, and is what repair did before L196.
`RepairTest.AMoveThatIsHeldOpenForAZone*` covers that second part, and a planted bug removes it.

**Test.** `test_the_drain_of_a_node_that_was_parked_beside_an_open_move_ends` runs on real processes, and fails without the fix. In its control the
dead holders are forgotten, which ends the moves, and then the drain.
