# L215: a node that was parked just as it returned was not recalled

Independent testing found it on `3f380b0`.

**How it shows.** Two holders of some bulk blocks reboot and a third crashes, so the blocks are lost until the third returns. Its slot gets a
successor, which the operator drains. The third node starts again while the pass for that drain is scanning. All nodes are then up and every block
can be read, with no margin. But `status` calls the blocks lost and repair idle, and `ok-to-stop` says that every session is whole. One
reboot that it allows destroys the blocks.

**Cause.** The pass found the node silent, so it parked it and banned it for 20 s. News of a member lifts its ban, but here that news came
first. The next pass did not recall a banned node, and did not list a parked one. So it counted the blocks as lost, had no work, and
left the session to the routine pass, which is up to about ten minutes away. Lost blocks do not hold up a stop.

A ban for any other reason kept a parked node out in the same way, such as being too full for another session's repair. The simulator
showed the same loss without any ban, too. It was enough that the node missed one listing after its return, while its slot had a second node.

**Fix.** Bans no longer have a say in a recall. Waiting for one to end would not do, because other sessions may renew it without end.
The steward notes instead that a node which is up has been silent, and asks it again 20 s later. While an extent has a lost block that silent nodes
could bring back, its session waits for that as it does in a grace, so `ok-to-stop` refuses (`wait_for_unheard_members` in `slot_assignment.cc`).
The wait ends once the node has been silent for a minute. From then on, such a node no longer holds up the drain of its slot's holder either,
which it used to do for good.

**Why it is safe.** The rules for giving up a node (R13) are unchanged. The wait only schedules a pass and withholds a yes. A recall takes
nothing out of the manifest, and a full node lists a slot that it has like any other node. A node that stays silent beside a lost block is parked or
left where it is, and is never dropped. `spec/parking.pml` already allows a recall, and the parking of a silent node, at any moment, so the model is unchanged.

**Cost.** A session with lost blocks and a node that is up but silent holds up stops for about 80 s. That recurs with each routine pass, and with
a new steward or news of the node.

**The second fix.** That limit of a minute left the bug open: a node that answered later was found only by the routine pass, and an allowed
reboot destroyed its blocks meanwhile. The limit was there so that one such node could not hold up every stop for good. But readers get the
block from that node all the while, so the yes was simply wrong. The wait now has no limit. After a minute the refusal says to restart the node,
and a node that is down ends the wait. Asking the node once more during the survey was not built: if it stays silent, the same question is left.

The same mistake had three more forms, which [safe-to-stop](../../decisions/operating/safe-to-stop.md#evidence-in-place-of-inference) lists.

**Tests.** `test_a_node_that_is_parked_as_it_returns_is_recalled` runs on real processes. It holds the pass for 1.5 s by freezing
a holder that has no fragment. In its control the node starts after the pass. `ReturningNode.*` has the same story and control in the
simulator, and the missed listings. Its other cases show that stops are refused while one or two such nodes never list their slot, and
allowed again once they are down. No test bans a parked node for being full.
