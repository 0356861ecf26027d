# S604: a tenant could exhaust a node's memory through many connections

**Found by** reading the threat model, which admitted it, and then shown on the real programs by a model.

**Cause.** The bounds of [S4](bug-S4-heap-of-requests.md) were for one connection. Unanswered requests, half-sent headers, parsed requests that wait for their payload, and
unread replies all grew with the number of connections. And a tenant that never closed one could fill the table of them.

**Fix.** All four count against one account for each tenant (`io/net/heap_shares.h`), under a bound for the node. A request beyond it is refused before it is parsed.
The charge ends with the reply, and not with the connection, since a gateway keeps the request. Buffers cannot be refused, so their connection is closed. A full table closes
connections that have ignored the request to go, of the tenant with the most such.

**What the first form missed,** as an independent test showed. Pieces and batches arrive in the heap, and were not counted. And it chose the tenant with the most connections of any kind, which
may have none that linger.

**Options that lost** (reasoned). Pausing the tenant's connections gives no error, and holds their buffers. A fixed number of connections for each tenant would stop an
honest one with 4,000 servers.

**Cost** (reasoned). A few additions for each request. In an open cluster all callers share one account, so a flood there causes refusals for all in place of a crash.

**Tests.** `test_many_connections.py`, `HeapShares.*`.
