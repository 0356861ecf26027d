# W16: a stale read of etcd made a resume say *not found*

Found by the outside review of `0f9f5e8`, with an emulated stale read.

**Cause.** etcd 3.4 can serve a stale "linearizable" read after a pause. Freeing memory already allowed for that, but a gateway's
*not found* did not.

**Fix.** Before a gateway answers any request with `NOT_FOUND`, it reads the manifest in a transaction that could write. That
passes through etcd's log, and its condition never holds, so it stores nothing.

The write was first a put, which a full etcd refuses even if it is not carried out, and the gateway then believed a linearizable
read. It is now a deletion. A real etcd 3.4.23 under its alarm for lack of space took that, and its log grew by one entry.

**What was left.** Listings of names, which became [W844](../rollback/bug-W844-stale-listing.md).

**Test.** `StaleEtcd.*`.

**Cost** (reasoned). Each miss, as a KV cache has many, is an entry in etcd's log and waits for its turn among the writes. It takes
no more round trips than before.
