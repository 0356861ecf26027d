# H36: with one rack left, *lost* came minutes late, and a forced deletion waited for it

**How it showed.** With 2 of 3 or 13 of 14 racks out and etcd healthy, a resume was *unavailable* long after the promised 15 s. Since the fix of L11,
a forced deletion needs the same verdict, and ended as *in doubt*. Independent testing found it on real processes. [H39](bug-H39-lone-survivor.md) has the same cause.
In the simulator the verdict took 6 minutes with 1 of 18 racks left, and up to 5 minutes with 2 to 4 of 40.

**The cause.** A node that hears no other rack takes itself for cut off, and counts silence 16 times more slowly. It also accuses only
the four members that it polls, and then the next four.

**The fix.** A node that misses most of its sources calls the roll in etcd (`catalog/roll_call.h`, R11). Racks that are alive sign, because
every node reads the key with the probe that it makes anyway. If most racks have not signed after 9 s, the node tells clients that it
presumes them dead. The client must still find each holder silent itself.

**Why it is safe.** A rack that is only cut off either cannot reach etcd, or sees the others sign. Slow or failed reads of etcd restart the
count, and vouches and refutations hold the verdict back as they do in gossip. The verdict stays on the node and changes no member's state, so
it moves and frees nothing. Racks that reach neither the caller nor etcd for 9 s count as out, as they would with two racks left.
[W62](bug-W62-roll-call-behind-a-flood.md) and [W64](bug-W64-cut-off-with-etcd.md) came from that rule.

**What a review of the first version found.** Four things could keep living racks from signing, and so give a false *lost*. Nodes of an older release never
sign, so a member's record now says whether it does. An etcd that became full, or stalled only its writes, took no signatures while it answered reads. So
the caller now reads through etcd's log, and concludes only once it has started the next round. Small racks of a large fleet probe seldom, so they get more time.
Also, all callers competed to sign at the same instant. Now they begin at random times, and one that loses the race shares the winner's round.

**Options that lost.** Accusing at the usual pace while etcd answers would give a false *lost* in a rack that has only lost its links to the other
nodes, and would spread false accusations. A deletion without the verdict would bring back L11.

**Tests.** `test_lone_rack.py` and `FewSurvivors.*` show the verdict, `LoneRack.*` the rack that is only cut off, and `RollCall.*` large fleets.

**The cost** (reasoned). There is one more key in etcd, which a probe now reads, and one more field in a member's record. A node that misses most of its
sources makes about one swap and two reads, and rests for as long as between two probes if enough racks have signed. Otherwise it reads every second, or every 5 s
among 10,000 nodes, and each round takes up to 16 signatures. A full etcd takes no roll call, so the verdict is then as late as before. The same goes for nodes of an older release.
