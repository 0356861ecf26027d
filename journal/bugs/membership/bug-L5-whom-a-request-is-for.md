# L5, S2 and H21: requests did not say whom they were for

Found by the outside review of `0f9f5e8`.

**How it showed.** Nodes that restarted at each other's addresses made an intact session "lost for good", and an unforced
`recover` then erased it (L5). Somebody who passed a steward's connection to another node destroyed data in a drain (S2).
A node at an address that another cluster had just left took that cluster's slots, and said that etcd went back (H21).

**Cause.** A request went to an address, and whoever listened there answered. `NO_SLOT` from a stranger counted as the
holder's loss of memory, and `OK` from a stranger as a finished copy.

**Fix.** Every request names its node and its cluster ([R15](../../../docs/internals/protocol.md#r15)). Any other node does
nothing and answers `UNREACHABLE`, and so does its guard, which could otherwise say `NO_SLOT` first. A `Peer` is now a node at
an address, so no caller can forget the name, and a stranger's answers are no sign of the node's life. This is safe because
a misdirected request has become a refused connection, which every caller already had to survive.

**Options that lost.** Comparing the sender of each reply needs a check at every caller, and comes after the stranger has
acted. With the receiver checked inside TLS, a sender's name in replies would add nothing.

**Tests.** `ExchangedAddresses.*`, `Redirection.*`, `Identity.*`, `*other_addresses*`, `*another_cluster_has_used*`.

**Cost.** 20 bytes in each request (reasoned). The frames are at version 3, because a node of version 2 would ignore the
names. So that one upgrade needs all nodes stopped; they keep their arenas. A first form copied each request to name it, which
`LongSession` caught as too many allocations, so the transport now appends the names.
