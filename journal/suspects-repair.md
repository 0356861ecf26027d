# Three suspicions about repair and membership, tried

A model's review of `7c022a74` listed them. Each was tried in the simulator, and each showed.

## All hints of a recovery are lost

The nodes were made to read the manifest between taking their new slots and the recovery's write, with the sweep at 14 minutes. `ok-to-stop` then allowed a reboot that
destroyed blocks. It is fixed with [L601](bug-L601-steward-misses-a-move.md).

## Rebooted nodes get no votes back while racks are dead

With one of nine racks dead, it is fixed as [L701](bug-L701-votes-beside-a-dead-rack.md).

With two dead it showed too, and is fixed as [L702](bug-L702-votes-beside-dead-racks.md).

## A new machine that takes an address ends the old one's votes

It showed, as [H703](bug-H703-borrowed-addresses.md).
