# L4000: a deposed owner's `keep_last` dropped its successor's snapshots (open in part)

Two independent tests on real processes, by models, paused an owner inside `snapshot(keep_last=2)`. Another worker resumed, and took ten snapshots. The old owner woke, listed its stale state as the newest,
and dropped nine of the ten: in 9 of 30 trials, with no fault of a node.

**The cause.** Ownership was confirmed once, as the call began. etcd did refuse the late request, because the count of snapshots had changed. But the handle took that for a harmless rival, and sent it again with the new count.

**The fix.** Before each request with `keep_last`, the handle reads the count and then confirms that it is the owner. The request works only at that count, so all that it drops was there while its sender owned the session.

**What it cost.** One more round to the session's nodes for such a snapshot, beside its write to etcd.

**What remains.** A request that was already on its way can reach etcd after a resume has returned, as long as nobody has taken a snapshot since. It then drops what its `keep_last` says, although the new owner may just have listed
those. A resume writes nothing to etcd, so nothing there can refuse it.

| A cure for that (reasoned) | Why it is not built |
|---|---|
| A resume of a forkable session raises the count | A storm of resumes would wait for etcd |
| The mark carries the oldest snapshot to keep, and gateways go by that | It is exact, but every listing and fork must then read the mark. It needs the models first |

**Tests.** `TakingSnapshots.AnOwnerThatIsDeposedDuringItsCallDropsNoneOfItsSuccessors`. `LateKeepLast.DropsNothingThatTheNextOwnerHasFound` is expected to fail.
