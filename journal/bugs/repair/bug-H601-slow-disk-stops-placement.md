# H601: one slow disk failed every create

An independent test of the real programs, by a model, found it in `7c022a74`.

**How it showed.** One disk of 14 took 1.6 s for a commit, and no session could be created. In the simulator, rolls and revivals failed too.

**Cause.** A node agrees to a slot only after a commit. Placement waited 1.6 s at most, and each new round chose the same node, since it answered pings at once.

**Fix.** A node that did not agree in time is the last choice in the next round. If it was half a second later than most others, the gateway does without it for 30 s, with a narrower code if need be.
If it cannot, or all disks are slow, the round waits for as long as its nodes answer pings, up to 30 s.

**The same mistake elsewhere.** A node that answered pings after more than a second counted as a rack that is down. With no rack to spare, a create then gave up after 3 s, whatever its timeout.
Before a search says that racks are too few, it now waits 6 s for nodes that gossip has as up.

**Options that lost** (reasoned). To leave the node out after the first 100 ms would give sessions a dearer code for any hiccup. A handicap in gossip only makes a node the last choice, and with 14 racks that is still chosen.

**Cost.** Each gateway spends about 1.5 s in every 30 on finding the node again. On 14 racks, extents that are placed meanwhile have seven data fragments.

**Tests.** `SlowDisks.*`, `SlowNodes.*` and `test_sessions_are_created_beside_one_slow_disk` fail without the fix.
