# H31: a drain at nine racks did not end without a new rack

**How it showed.** In a cluster with the fewest racks, a drained node never became empty, although the documents said that a drain goes
on after three minutes. Found by a test of the operators' procedures. No data was at risk.

**The cause.** The open extent has to roll, and the remaining racks were too few for a new one. Only sealed extents give up a slot.

**The fix.** A cluster that has had nine racks, and has fewer left that are not drained or forgotten, makes extents with k = 2, which fit
into eight. That holds for creations and for every roll, so the cluster stays whole after the drain: it takes sessions, and regains its votes
after a reboot. The steward first waits three minutes for a new rack, as it does for sealed extents. A new cluster still needs nine racks,
and a rack that is merely down narrows nothing. Higher tolerances get the same step, from 2t + 3 racks to 2t + 2.

**Why it is safe.** It is the code of a cluster with `max_k` 2. The parities stay. Five slots are a
majority of eight as they are of nine, so the survey after a restore of etcd, which counts on the smallest majority, needs no change.

**Where a drain must still wait.** A majority of votes outlives t racks only among 2t + 1. That is all that a cluster of three or five
racks has, so a drain that ended there would cost every session a rack of its tolerance. A second drain, from eight racks to seven, waits
too. An extent of seven slots would have a majority of four, which that survey could overlook, and older extents could not give up a second
slot. In these cases `drain` says at once that it cannot end before new nodes start. It is not refused, because draining before the new rack
starts is a documented order.

**Tests.** `DrainWithoutANewRack.EndsAtTheFewestRacks`, which was the expected failure, and `EightRacksLeft.*`. `DrainAtTheFewestRacks.*` shows
for each tolerance that a drain which must wait says why, keeps the tolerance, and ends once a rack is added.

**The cost** (reasoned). On eight racks a critical byte takes 3 and not 2.3, and a bulk byte 2 and not 1.7. Sessions that are created in the first
three minutes of the drain get that code too, and an extent keeps it until it is rolled. The list of members has one more field, so that
`status` can tell such a cluster from a new one.
