# H87: with most racks out, *lost* sometimes took over 15 s

**How it showed.** With 2 to 6 of 18 racks left and etcd healthy, the verdict usually took 12 s. In 5 of 36 such outages on real processes it took
longer than the 15 s that are promised, and once 26 s. No answer was wrong. Found by the independent audit, on `7ce544e`.

**The causes.**

1. The roll call of [H36](bug-H36-lone-rack.md) ran only while a node missed most of its four sources. With several survivors, some nodes never did, and
   others stopped after a few seconds, when their dead sources were replaced. The verdict was then left to gossip. That finds the dead in waves, and
   each wave takes up to 16 s at nodes that meet so much silence that they blame themselves.
2. A client asked for the verdict only at the end of a round, and a client that hears few nodes takes 6 s over each. A verdict that was ready
   after 12.2 s thus came after 18 s.
3. If racks failed in stages, those that had just signed counted as present for a whole further round.

**The fix.** A node that misses half of its sources, or hears of suspects in four racks, pings one member in each of 16 racks (`catalog/rack_sample.h`). It
calls the roll while over a quarter of them are silent, until gossip has suspected nobody new for 20 s. If more fall silent, it begins a further round
beside the first, and each gets its full 9 s. A client whose slots have mostly failed
reads the manifest twice a second during a round. Its sessions take turns at that, so that thousands of them do not slow down the etcd on
which the roll call depends. Once one has its verdict, the others ask.

**Why it is safe.** The client's conditions for the verdict are the same, and are only checked sooner. A node still gives up only racks that have not
signed, and spares every member with a sign of life. Beyond the old case, it does so only while all absent racks of its sample are silent. So racks that
merely lack etcd are not given up, even beside others that are dead. Because more nodes now conclude a roll call, two more signs of life count: a
refutation, and a vouch that another survivor was sent for a member that nobody suspects. The latter is what [W62](bug-W62-roll-call-behind-a-flood.md) had left.

**Options that lost** (reasoned). Letting a round run to its end without the sample would give up living racks that lack etcd, after a moment's doubt.
Polling more sources would not shorten the waves of nodes that blame themselves, and would spread false suspicions under overload.

**What remains.** The roll call does not work if 16 racks or more are left, which is [H105](bug-H105-sixteen-survivors.md).

**Tests.** `ManySessionsOfOneClient.*` and two of `SeveralSurvivors.*` fail without the fix. The third, with two stages, failed on a first version of it that
began no further rounds. `RollCall.GivesUpNoRackThatOnlyLacksEtcd` and
`RollCall.SparesMembersThatAnotherSurvivorHasNewsOf` show its limits, and each has a planted bug. In some 600 simulated outages of 14 to 100 racks, with
fewer than half and at most 15 left, the verdict usually took 11 s, and at most 12.4 s. That was before the further rounds were added.
With them, 633 outages of 18 racks, 400 of them in two stages, took at most 12.8 s.

**The cost** (reasoned). A sampling node sends up to 16 pings a second, and stops if suspicions are refuted, as under overload. If three racks of a small cluster fail, some nodes do that for a few seconds, and
in a fleet hardly any. A client that waits for a verdict makes two more look-ups a second, and one more for each session. No format changes.
