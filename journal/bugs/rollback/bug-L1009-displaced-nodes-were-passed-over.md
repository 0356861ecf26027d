# L1009: `accept-restore` passed over displaced nodes

This had only been read in the code, and is real (simulated). A session's nodes are stopped, and new machines take their addresses. They are then off the member list, but keep
their data, and nothing may be *lost* for want of them. The census asked only the members. So it found nothing of the session, and told the operator to start nodes that had joined
after the snapshot, of which there were none. With `--without-newer-nodes` the session was then *lost*, and the advice was to remove it.

The census now asks every node that has not departed. A displaced one that stays off is named like any silent member, and the command goes on once it is started or forgotten.

The price is a `shardkeep forget` for each machine that was replaced under another name and never forgotten. Waiting only for those that a manifest names would avoid most of that,
but a session may have moved to such a node since the snapshot (reasoned).

**Tests.** `DisplacedAtARollback.*`.
