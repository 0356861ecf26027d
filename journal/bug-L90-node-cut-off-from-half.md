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

**Runs.** With 20 sessions, 192 of 193 simulated seeds had their margin back within 55 s. The other is the open
case below. The audit's scene passed on real processes with its own seed and two others.

**Cost (reasoned).** Such stewards get new data only if no other node can take it, for five minutes. If a block needs a node that
nobody can call, its session passes through all its holders every five minutes, with a scan each time. A reader with a spare slot
keeps a fragment, which is trimmed later.

**Still open.** A node is kept up by the four or so members that poll it. If it is cut off from all of them, the member list has it
as down again and again, and it counts as a third rack that is out. `status` then calls the blocks lost, and says that they may
return. They are rebuilt only if the steward and a new holder happen to reach the node, or once the links are mended. With links to
three quarters of the cluster cut, 13 of 200 seeds had no margin after 150 s, all for this reason. Counting a needed holder even
after the loss has been reported cured some such seeds, but not those in which the node is never up for 20 s on end. A cure probably
belongs in gossip, where other members would have to be asked before a node is taken for down. That has not been tried.
`BrokenLinksToAllPollers.*` shows it.
