# H31: a drain at the fewest racks does not end without a new rack (open)

**How it showed.** In a cluster of three racks, a drained node never became empty, although the documents said that a drain goes
on after three minutes. Found by a test of the operators' procedures. No data is at risk.

**The cause.** The open extent has to roll, and the remaining racks are too few for a new one. Only sealed extents give up a slot.

**Why it is open.** With a tolerance t of 1 or 2, no fix is possible. A majority of votes outlives t racks only among 2t + 1, which
is all that such a cluster has, so a drain that ended would cost every session a rack of its tolerance. With nine racks and a
tolerance of 3, a code with k = 2 would fit into eight, at a cost in memory. That has not been tried. It would also have to lower the
cluster's minimum, or else *empty* would lead to a cluster in which no session can be created, or roll to regain a vote after a reboot.

**What changed.** `drain` says at once that it cannot end before new nodes start, and the procedures no longer wait for it. It is not
refused, because draining before the new rack starts is a documented order. Repair is unchanged.

**Tests.** `DrainWithoutANewRack.EndsAtTheFewestRacks` is expected to fail. `DrainAtTheFewestRacks.*` shows for each tolerance that
the drain says why it waits, keeps the tolerance, and ends once a rack is added. `test_drain_says_so_if_it_leaves_too_few_racks_to_end`
checks the message.
