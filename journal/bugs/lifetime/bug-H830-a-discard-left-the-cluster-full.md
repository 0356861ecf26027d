# H830: a discard left the cluster full for a moment

**How it showed.** A draft filled the cluster and was discarded, and writes were still *full* for 0.14 s. Found by an independent test of the real programs, by a model.

**The cause.** A node frees a session on a hint only beside the deletion's mark, and a discard only removed the manifest. So each node asked etcd in its next round of proofs, which
comes after 0.1 s in a small cluster, and by reasoning after 20 s among 4,000 nodes.

**The fix.** A creator that has never tried to publish its draft deletes it like a session, unless another handle has resumed it. After 250 ms it goes on without the nodes, as before.

| Option (all reasoned) | Why it lost |
|---|---|
| Nodes believe a hint about a draft | A published draft keeps its name, so a false hint would free a live session |
| The call waits until the nodes have freed it | It would take 20 s in a large cluster |
| Close the mark of any draft | A publication in doubt may still replace a session with it |

**What it cost, and what is left.** A discard takes two more rounds, and fences its handle even if it then fails. A draft that was offered for publication is still freed by the next round of proofs.

**Tests.** `Draft.ThatHasFilledTheClusterLeavesRoomOnceItIsDiscarded` fails without the fix. `Draft.ThatAnotherHandleHasPublishedIsNotDiscardedByItsCreator` holds what must not change.
