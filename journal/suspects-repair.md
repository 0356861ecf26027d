# Three suspicions about repair and membership, tried

A model's review of `7c022a74` listed them. Each was tried in the simulator, and each showed.

## All hints of a recovery are lost

The nodes were made to read the manifest between taking their new slots and the recovery's write, with the sweep at 14 minutes. `ok-to-stop` then allowed a reboot that
destroyed blocks. It is fixed with [L601](bug-L601-steward-misses-a-move.md).

## Rebooted nodes get no votes back while racks are dead

With one of nine racks dead, it is fixed as [L701](bug-L701-votes-beside-a-dead-rack.md).

With two dead it showed too, and is fixed as [L702](bug-L702-votes-beside-dead-racks.md).

## A new machine that takes an address ends the old one's votes

**H703 is open.** Two of three nodes were stopped with their memory. Two new machines got their addresses, and the old ones started at others 20 s later. The session was *lost*. `recover` brought
back every block, since a replaced node keeps its fragments. It takes new machines at the addresses of half of a session's nodes, before repair has rolled it.

The cure is that only a name replaces a member. But the manual promises that an address does too, `DisplacedMembers.AreNotAwaitedIfNewMachinesHaveTheirAddresses` holds it to that, and procedures that
follow it would then wait for a `forget`. Nothing that a node can observe tells a reinstalled machine from a borrowed address. A wait before the mark would only move the window. So it needs a decision to change that promise.

The worse form, in which the old nodes go on serving an owner, needs two live machines at one address for most of a session's slots. The simulator cannot arrange that, and it was not tried.
The test is `BorrowedAddresses.CostNoVotes`.
