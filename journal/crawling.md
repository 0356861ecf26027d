# A crawling node: let it say so

**A node learns from its callers' complaints that it is slow, and then serves only those who have no other source.** That ended the failed calls.
It cannot help a block whose only remaining fragments lie behind that link.

**Problem.** storm-late.toml takes a zone away and slows one node to 10 Mbit. Calls failed as *unavailable*:
7 in one measured run, and 8 on average in the simulator, on every seed. A trace of the crawler's link
(simulated, seed 2) showed a collapse: its queue grew to 15 s, and under a tenth of what it sent was still
wanted when it arrived.

**Why.** Three things added up.

1. Every process found out for itself, by asking for a window's worth of pieces, and again whenever its own
   probation ran out. With 150 processes that was half of the link.
2. Those with no choice (two slots in the dead zone, and the crawler among the other eight) asked for up to a
   window at once, and asked again after 6 s.
3. The sessions *on* the slow host saw all their fragments late, sent them to the spares too, and then again.

| tried, in this order (simulated, seed 2) | the crawler's queue | failed calls |
|---|---|---|
| As it was | 15 s and growing | 18 |
| Callers complain; a node with enough complaints declines pieces unless it is the last resort | 11 s and growing | about as many |
| And nobody has more than two pieces due from such a node, or hedges onto it | 7 s and growing | about as many |
| And a write that nothing overtakes is not late for 3 s | steady at 1 s | 0 |

The first was expected to be enough. The third cause was not on the list until the pieces asked for added up
to only half of the link. With all three, 32 seeds have no failed call. The other way for a node to find out,
from its own sockets' backlog, was not built: one slow *caller* looks the same, and the core has no sockets.

**A verdict needs evidence.** At first three complaints in a second, and one for fifty pieces, made a node
crawling. Under the lighter load of one-crawling.toml that condemned healthy nodes 120 times a minute, and others'
read p99 rose to 1.85x, from 1.04x without any of this. It now takes four, and one for twelve. Appends stayed at
1.7x until callers believed the node for 10 s and ranked it *below* those on their own probation: then 1.21x on
average and 1.41x at worst, from 1.55x and 1.76x at the start (simulated, 6 to 8 seeds).

**Fewer sessions without a choice.** Zones were kept to two of the 14 slots, but the ten that hold bulk
fragments had about 3.5 such pairs among them. Filling zones evenly leaves 2, the least that ten fragments in
eight zones allow; with 14 zones or more, none.

**What cannot be had.** A quarter of the sessions still lose two bulk slots, and a fifth of those have the
crawler: about 4 working sessions and 2 resuming ones. Their reads need about 0.7 MB/s of its 1.2, its own
host's appends 0.6, and the resumes some 30 MB. So on most seeds the link is overbooked for the whole 30 s,
and the bounds on the full state and on others' reads cannot be met by any reader. Only a narrower code
(6 + 2 in eight zones, at 1.33 bytes a byte) would avoid that. These figures are reasoned.
