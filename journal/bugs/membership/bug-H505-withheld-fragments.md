# H505: a node that waits for etcd withholds a fragment that is needed

**Fixed.** Found by the audit. It costs time and no data, and 0.2.0 served these reads.

**How it shows.** A node restarts while it is cut off from etcd, and two more racks lose their memory. A bulk block then has eight intact fragments, of which
only seven are served. Its reads end as unavailable, and it is not repaired, until that node's link heals.

**The cause.** Since [L461](bug-L461-forgotten-nodes-admit-each-other.md) only etcd admits a node that has started. Until then it withholds its fragments, and since
[L500](bug-L500-waiting-node-counts-as-a-holder.md) its listings. It may have been forgotten, and a block may have been called lost on the strength of that.

| Option | Result |
|---|---|
| Serve fragments before the admission | A block that was called lost for good could be read again |
| Relay all of a node's requests to etcd through others (reasoned) | It would hide the broken link from every rule that depends on it |
| **Have another member make the one read that admits** | Chosen. etcd stays the only judge. The node asks one of the members that poll it every 2 s |

**Tests.** `WithheldFragment.IsReadAndRepairedFrom` failed before the fix. Beside it are a control without the restart, and a test that the block returns with the link.
`NodesThatWaitForEtcd.AreReplacedAsIfTheyWereDown` now holds that request back too, so that its nodes still wait.
