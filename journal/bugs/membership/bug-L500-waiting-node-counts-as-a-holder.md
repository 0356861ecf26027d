# L500: repair counted on a node that serves nothing

**Closed.** Found by independent testing, in [the cure of L461](bug-L461-forgotten-nodes-admit-each-other.md).

**How it showed.** Two holders of a bulk block restarted with a wrong address for etcd, on real processes. After 150 s nothing had been rebuilt,
and `status` counted the block as able to lose two more racks. One more failure made it unreadable. The headline, the alarm and `ok-to-stop` were right.

**The cause.** A node that waits for etcd withheld its votes and fragments, but still listed them. Stewards go by listings, and wait without end for a node that is up.

**The fix.** It refuses listings too. Its handicap already says that it has not registered, so stewards now give it the grace of a node that is
[shut in](../repair/bug-L39-node-that-is-shut-in.md). Keeping it out of gossip would also do (reasoned), but `status` would lose the alarm that names the cause.

**Test.** `NodesThatWaitForEtcd.AreReplacedAsIfTheyWereDown`, which failed before.
`RivalSteward.CallsNoWindowProtectedOnLeavingHoldersThatRestartMeanwhile` had expected *protected* from such nodes. They now reach etcd in that test, and `CallsNoWindowProtectedOnHoldersThatWaitForEtcd` has the old story.
