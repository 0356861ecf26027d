# L90: blocks stayed without margin beside a node that half of the cluster could not reach

**How it showed.** An independent audit cut one of 20 nodes off from ten others, and then took the power from two racks. After
100 s, 26 blocks still had no margin. Each of them needed the fragment on that node. In the simulator, the same story left
blocks without margin after 400 s in 23 of 40 seeds.

**Causes.** There were three.

1. Since [L60](bug-L60-partial-firewall.md), a node that many miss counts as shut in, and those that miss it take their handicaps
   back. So the session returned to a steward that could not reach the node. That steward saw too few fragments, and waited.
2. In a small session only the new holders read blocks. If none of them reached the node, they were asked again and again.
3. A steward could choose the node as a new holder without being able to reach it. It then sent it only `Adopt`, which does not
   count towards a peer's silence. So it never announced a handicap, and waited for that node without end.

**Fix.**

1. A steward that finds blocks missing counts its silent holders against itself for five minutes, even if they are shut in. The
   session passes on until its steward reaches them. To keep each step short, a member that another misses already counts as
   missed after two ticks instead of eight.
2. If a node says that it misses a source which it needs, another holder of the extent reads the block. The steward comes first,
   and one with a spare slot will do. The fragment that is then offered replaces the new holder's own read, which would hang for
   five minutes.
3. An inventory pings a node that it gives up on.

All of this only chooses who does the work. Two stewards or two readers at once were safe before (R14), so the models and the
formats are unchanged.

**The option that lost.** The choice of a steward could prefer holders that miss none of the session's nodes. A node behind a
firewall that spares one neighbour would then keep its slots, although no client can reach it.

**Tests.** `BrokenLinks.*`. `Handicap.*` and `PartialFirewall.*` show that a node which is shut in still takes the blame alone
while no block needs it.

**Runs.** With 20 sessions, 192 of 193 simulated seeds had their margin back within 55 s. The other is the
case below. The audit's scene passed on real processes with its own seed and two others.

**Cost (reasoned).** Such stewards get new data only if no other node can take it, for five minutes. If a block needs a node that
nobody can call, its session passes through all its holders every five minutes, with a scan each time. A reader with a spare slot
keeps a fragment, which is trimmed later.

## Cut off from all its pollers

**The cause.** A node is watched by the four or so members that poll it, and hears of their suspicions from the four that it polls. If it was cut
off from all eight, it heard too late. It then counted as down again and again, and as a third rack that was out. Nobody fetched its own
suspicions either, so it took the members that it could not reach for dead, and would have told clients so.

**The fix.** A node keeps the member that last told it of a suspicion as a fifth source, its *lifeline*, for a minute. So it refutes each further suspicion
before it counts as down. It also hands the lifeline its own suspicions, and what its pollers have told it, in a field that all releases read.

**Why it is safe.** Who suspects a node, and when, is unchanged, and only the node itself refutes. So one that dies is found as before. Nobody polls it
in addition, so it is still found to be shut in (L39), and its slots are moved.

**Options that lost.** Asking three other members before an accusation seldom finds the one or two of twenty that reach the node, and delays every
true verdict. Letting the node choose other pollers would hide that it is shut in, and fails behind a firewall that works in one direction. Having
each new steward ping the node at once changed no time, since its scan does that already.

**Tests.** `BrokenLinksToAllPollers.*`. Without the lifeline 10 of its 12 cases fail, and 8 if suspicions are not handed on.

**Runs (simulated).** With only one or two of 19 members in reach, 98 of 100 seeds had their margin back within two minutes, and half within 61 s.
Most of that time the session passes from steward to steward. One more took 149 s. In the last, no holder of one session reached the node.

**Cost (reasoned).** A node that was suspected may poll one more member for a minute, and sends one message for each suspicion meanwhile. As with
any broken link to a poller, the refuted suspicions make the cluster doubt silence, so *lost* takes as long as under overload.

**Limits.** The node finds its first lifeline by the usual random probes, about one a second, and counts as down until then.

## Out of every holder's reach

**The cause.** Only holders of the open extent can be stewards, and only holders of a block's extent could read it. If none of them reached the
node, the block stayed without margin, although other members did.

**The fix** (`rebuild/helpers.h`). A steward that finds blocks missing beside such a node asks other members whether they reach it. It has one that does read those
blocks, with the silent node among the sources. That helper needs no slot, and keeps nothing. If the open extent has a majority only with the silent node, the
helper first rolls it. The session still passes from steward to steward as before, but the first of them can now repair it.

**Why it is safe.** Any client may roll. A rebuild verifies the block's checksum, and only adds fragments. The steward still counts the node as silent,
and frees or retires only by its own listings. So the models are unchanged.

**Options that lost** (reasoned). Giving that member a slot needs a free rack, and the session would still have to pass through all holders. Relaying the steward's
listings would make it count fragments that it cannot reach.

**Tests.** `BrokenLinksToAllPollers.DoNotStopRepairIf*`, and `*IfNoNodeHelps`.

**Runs (simulated).** If only one member reached the node, and that was no holder, all of 100 seeds had their margin back within 101 s, and half within 36 s. Where one or two
holders reached it, half now take 34 s in place of 61. With seven racks dead and the node's vote needed, 99 of 100 seeds were repaired within three minutes.
In the last, no search began for that long, probably because the node had yet to find its lifeline.

**Cost** (reasoned). There is one new request, which the last release refuses, so only upgraded nodes help. A search delays a pass by up to 2 s, and serves its node for 20 s.
If the silent node lacks the fragment too, each retry starts a read in vain. In a large cluster it may take many searches to find one of very few members that reach the node.
A pass has one helper, so a block that needs two such nodes waits for a member that reaches both.
