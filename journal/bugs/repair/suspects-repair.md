# Suspicions about repair and membership, tried

A model's review of `7c022a74` listed them. They were tried in the simulator.

## All hints of a recovery are lost

The nodes were made to read the manifest between taking their new slots and the recovery's write, with the sweep at 14 minutes. `ok-to-stop` then allowed a reboot that
destroyed blocks. It is fixed with [L601](bug-L601-steward-misses-a-move.md).

## Rebooted nodes get no votes back while racks are dead

With one of nine racks dead, it is fixed as [L701](bug-L701-votes-beside-a-dead-rack.md).

With two dead it showed too, and is fixed as [L702](bug-L702-votes-beside-dead-racks.md).

## A new machine that takes an address ends the old one's votes

It showed, as [H703](../membership/bug-H703-borrowed-addresses.md).

## Repair under a cap, and a drain that ends a held move

Both showed, and are fixed as [H802](bug-H802-slow-node-under-a-cap.md) and [L800](bug-L800-drain-ends-a-held-move.md).

## Those that did not show

Each story ran with 100 seeds. `Restless.*` keeps eight of each.

| Suspicion | What was tried | Result |
|---|---|---|
| `ok-to-stop` says yes beside one bad link | Large messages between the steward and another holder were dropped, and every holder was rebooted as soon as that was allowed | It does say yes, and rightly: each time the block had all its fragments. Clients do not use that link |
| It says yes just as a lost block's holder returns | The holder returned after 0 to 199 s, and was asked about from 0 to 99 ms later. At the first yes, two racks failed | Nothing was lost |
| A drain never ends under a session that keeps rolling | A session with a window rolled every four writes, with 0 to 15 ms between writes | Each drain ended within a minute |
| A cluster is not whole long after a partition | One to seven of 9 to 18 racks were cut off for 0 to 199 s, with writes under way | Each was whole within 65 s. The audit's one case stays unexplained |

Four more ran with 40 seeds each, and `Unsettled.*` keeps four.

| Suspicion | What was tried | Result |
|---|---|---|
| A copy is freed that has just become needed | The release of a block's extra parity was held while two holders rebooted, and for up to 10 s more | Nothing was lost, and the block became whole. A third rack in that moment counts like one [just after the freeing](../../decisions/repair/freeing.md#what-remains) |
| A roll never ends | The steward alone could not reach one or two holders, and another rebooted | No roll came after the first 10 minutes |
| No verdict while repair keeps changing the extent | Three holders rebooted, and another was drained every half second while a lost block was read. No header was missing | Each read got its verdict |
| A starved client gets no verdict ([the audit](../../runs/audit-of-0.3.0.md)) | 3 of 24 racks were dead and 9 frozen, and the client ran for a third of the time, in turns of 10 ms to 1 s | Each resume was *lost for now*. The audit's 53 calls stay unexplained, since the nodes and etcd were not starved here |
