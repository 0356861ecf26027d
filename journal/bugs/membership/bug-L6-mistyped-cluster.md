# L6: a machine with a mistyped cluster was ready at once, and answered for the real one

Found by the outside review of `0f9f5e8`.

**How it showed.** Replacing machines in turn, each awaited by `/readyz`, lost all sessions. As a seed, such a machine said
*not found*, and a seed that had moved to another cluster took writes.

**Cause.** A node that finds no cluster founds one, in which nothing is at stake, so it was ready. A client believed
whichever seed it asked.

**Fix** ([R15](../../../docs/internals/protocol.md#r15)). A cluster that has never had enough racks for a session is not ready,
and tells no client that a session is missing. That also covers a wrong `etcd`. A new client polls its seeds, pins their
cluster's id, and names it in every request. `SHARDKEEP_CLUSTER` restricts the poll to one name.

**Options that lost.** A flag for founding would stay in the configuration from which new machines are made, and then protects
nothing. A default name for clients fails when the stray node is the one that lacks its `cluster`.

**What is left** is [L65](bug-L65-move-or-mistake.md): mistakes that look exactly like a move that is meant.

**What the fix broke.** Independent testing found these. The tests are in `Identity.*`.

- A machine that was reinstalled in another rack overwrote the only record of its old one. The smallest clusters then called
  themselves new, and no new client could resume. Any session in etcd now proves otherwise. A node asks for one once a second,
  and only while it lacks racks. An empty cluster still calls itself new in that case, until the rack is back.
- A stray founder counted as a seed while it could not reach etcd. A node that is catching up now needs a slot, or enough racks.
- An idle client asked for its gateways by their ids, and so found none after their machines were reinstalled. It now asks
  any node of its cluster at an address that has changed hands.

**Tests.** `MistypedCluster.*`, `TwoClusters.*`, `Identity.ANewCluster*`, `*mistyped*`, `*seed_that_has_left*`. The campaign
missed it because its misconfigured machines kept their folders.

**Cost** (reasoned). A new client sends up to six more pings, beside its first request, so it needs no further round trip.
It waits half a second once if half or more of up to five seeds are silent. The first nodes of a new cluster cannot be awaited one by one.
If etcd is lost without a snapshot, the cluster gets a new id, which caused [H40](bug-H40-clients-of-a-lost-cluster.md).
