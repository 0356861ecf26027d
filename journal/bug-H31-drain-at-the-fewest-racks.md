# H31: a drain at the fewest racks waits for a new rack

**How it showed.** In a cluster of three racks, a drained node never became empty, although the documents said that a drain goes
on after three minutes. Found by a test of the operators' procedures.

**The cause.** The open extent has to roll, and the remaining racks are too few for a new one. Only sealed extents give up a slot.

**Why the wait is right.** The promise is that a drain keeps full redundancy throughout, and that *empty* means that the node may be
switched off. With a tolerance t of 1 or 2, a majority of votes outlives t racks only among 2t + 1, which is all that such a cluster
has. So a drain that ended would cost every session a rack of its tolerance. With nine racks and a tolerance of 3, a code with k = 2 would fit into
eight. But *empty* would then invite the operator to go below the cluster's minimum, where no session can be created, and none can roll to regain
a vote after a reboot. So that code was not tried. Repair is promised only where there are spare racks, and otherwise `status` must say what is lacking.

**What changed.** The sentence about three minutes was wrong for such clusters. `drain` now says at once that it cannot end before new nodes start,
and the procedures no longer wait for it. It is not refused, because draining before the new rack starts is a documented order. Repair is unchanged.

**Tests.** `DrainAtTheFewestRacks.*` shows for each tolerance that the drain waits, says why, keeps the tolerance, and ends once a rack is
added. It replaces an expected failure that wanted the drain to end on eight racks. `test_drain_says_so_if_it_leaves_too_few_racks_to_end` checks the message.
