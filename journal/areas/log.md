# The log: marks, rolls, takeovers and writes

**What holds now.** A session's own slots agree on its owner and on the end of its log, in [a mark](../decisions/log/marks.md) that carries
the length and only the last run. etcd [reserves the next extent](../decisions/log/rolls.md) beforehand and is told afterwards, so no state
of etcd stops a read, a write or a resume. A resume [reads after three round trips](../decisions/log/takeover.md). A block's
[class](../decisions/log/class.md) follows from its pin and its position, and only the steward changes parity. A stream gives [one
version](../decisions/log/one-version.md), and [a version](../decisions/log/versions.md) names its write. Each call has [one
flag](../decisions/log/doubt.md) for whether it may have taken effect.

**What lost.** Replaying records in order to learn the length. Keeping a block's class as a fact in the log, which had owners change parity
themselves. A tracker of doubt for each kind of call.

**What its bugs have in common.** A dozen came from owners that promoted blocks after a truncation, until the steward took that over. Most
others are a handle that answers from its own table without a confirmation, or a chain of writes that leaves a hole when a second thread or
a refusal comes in between.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [A claim is decided by the mark, and found without a stored index](../decisions/log/claims.md)
- [A block's class is a function](../decisions/log/class.md)
- [A commit is one write with many records](../decisions/log/commits.md)
- [Each call has one doubt](../decisions/log/doubt.md)
- [What a failed call means](../decisions/log/failed-calls.md)
- [A follower waits for hints, and believes only a refresh](../decisions/log/following.md)
- [What a mark holds](../decisions/log/marks.md)
- [Reading one version beside a busy owner](../decisions/log/one-version.md)
- [A roll that etcd cannot leave half done](../decisions/log/rolls.md)
- [Taking over in three round trips](../decisions/log/takeover.md)
- [Blocks' versions](../decisions/log/versions.md)

## Bugs

- [W2: `restore` on a read-only handle left out the newest blocks](../bugs/log/bug-W2-restore-on-a-reader.md)
- [W3: a read-only handle showed a half-updated view](../bugs/log/bug-W3-view-while-catching-up.md)
- [W8: a stream left unverified bytes in its caller's memory](../bugs/log/bug-W8-placed-stream.md)
- [L12: a truncation could leave the critical window bulk for good](../bugs/log/bug-L12-late-promotion.md)
- [W15: an empty batch hid the failure of its pipeline](../bugs/log/bug-W15-empty-batch.md)
- [H20: two documented limits could not be reached](../bugs/log/bug-H20-documented-limits.md)
- [W22: a `gather` left a hole while a second thread wrote](../bugs/log/bug-W22-pipelines-of-two-threads.md)
- [W26: in C++, a pipelined chain left a hole if another thread wrote](../bugs/log/bug-W26-pipelined-chain-beside-a-thread.md)
- [W29: a name was given twice](../bugs/log/bug-W29-hidden-names.md)
- [W30: valid writes were told *exists* or *not found*](../bugs/log/bug-W30-false-refusals.md)
- [H35: a late promotion in a full cluster held up truncations, eviction and expiry](../bugs/log/bug-H35-promotion-in-a-full-cluster.md)
- [L35: a window that a truncation had left bulk stayed so while the session had no owner](../bugs/log/bug-L35-window-without-an-owner.md)
- [L36: a block that was demoted inside the window stayed bulk after it had left and come back](../bugs/log/bug-L36-demoted-in-the-window.md)
- [L37: a late promotion passed over blocks that were demoted outside the window](../bugs/log/bug-L37-demoted-outside-the-window.md)
- [L50: a window stayed bulk if its owner had resumed during the outage](../bugs/log/bug-L50-window-behind-a-gap.md)
- [W50: in C++, a chain of writes that went on in callbacks could leave a hole](../bugs/log/bug-W50-chains-of-callbacks.md)
- [W52: a deposed owner's writes were refused from its old table](../bugs/log/bug-W52-refusals-of-a-deposed-owner.md)
- [W105: in C++, a chain that is handed to another thread could leave a hole](../bugs/log/bug-W105-chain-handed-over.md)
- [H120: in a full cluster, a truncation under a long window timed out](../bugs/log/bug-H120-long-window-in-a-full-cluster.md)
- [L132: a truncation on full nodes left the window bulk, though the cluster had room](../bugs/log/bug-L132-window-on-full-nodes.md)
- [H159: a promotion rolled without end while it awaited its own session's eviction](../bugs/log/bug-H159-own-eviction.md)
- [H188: a manifest with one id for two extents crashed its reader](../bugs/log/bug-H188-one-id-for-two-extents.md)
- [W420: a steward that has missed a move calls a window protected](../bugs/log/bug-W420-rival-steward.md)
- [W601: an owner's list vouched for a write in doubt](../bugs/log/bug-W601-a-list-vouched-for-a-write-in-doubt.md)
- [L608: the next owner's truncation claimed a protection that was not there](../bugs/log/bug-L608-the-next-owner-was-told-protected.md)
- [W608: a stream's version was too old, and a deleted session was called expired](../bugs/log/bug-W608-a-streams-version-and-a-namesakes-expiry.md)
- [W622: in C++, a write took the index of a refused one](../bugs/log/bug-W622-a-write-took-a-refused-ones-place.md)
- [W623: a salvaged handle called a healthy block lost](../bugs/log/bug-W623-a-salvage-called-a-healthy-block-lost.md)
- [W711: a batch that was refused as overloaded was stored in part](../bugs/log/bug-W711-an-overloaded-batch-was-stored-in-part.md)
- [H821: a truncation gave up its wait for parity after a second](../bugs/log/bug-H821-a-truncation-gave-up-early.md)
- [W918 and H919: a salvaged handle beside a live owner](../bugs/log/bug-W918-H919-salvage-beside-an-owner.md)
- [H1262: a resume whose label had no room timed out](../bugs/log/bug-H1262-labels-on-full-nodes.md)
- [H1321: a write that could never fit timed out, and evicted other sessions](../bugs/log/bug-H1321-a-write-that-can-never-fit.md)
- [L3002: an owner that was restored from a snapshot of its machine erased an acknowledged record](../bugs/log/bug-L3002-a-restored-owner-erased-a-record.md)
- [W3016: after 5,000 cancelled writes, a `restore` with `have` left stale bytes](../bugs/log/bug-W3016-a-list-forgot-cancelled-writes.md)
- [H3053: a busy owner outruns compaction until its session is *full* (open)](../bugs/log/bug-H3053-an-owner-outruns-compaction.md)
- [H3054: streams lose their version in a healthy cluster (open)](../bugs/log/bug-H3054-streams-lose-their-version.md)
- [H4008: `owned_by` counts dead nodes whose data was repaired long ago (open)](../bugs/log/bug-H4008-owned-by-counts-repaired-nodes.md)
