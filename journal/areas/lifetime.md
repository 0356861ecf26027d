# Drafts, replacements and expiry

**What holds now.** [A draft](../decisions/lifetime/drafts.md) is an ordinary session under a hidden name, and one transaction gives it the
real one. A replacement is decided by the old session's mark ([R20](../../docs/internals/protocol.md#r20)). The [time to
live](../decisions/lifetime/set-ttl.md) is in the mark too, and the manifest has a copy. One node [sweeps all
manifests](../decisions/lifetime/orphans.md) for sessions without a holder. [Exports](../decisions/lifetime/managing.md) carry the writers'
checksums.

**What lost.** Renaming the manifest, two fixed names for each session, and an heir in the mark. Keeping counts of usage, in place of counting on
demand.

**What its bugs have in common.** A replacement can wait for long, and the mark and etcd decide it together. So something happened in
between: a resume, an expiry, a power cut, or the loss of the draft's blocks. Several fixes here caused the next loss, so change the model
first.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [Drafts](../decisions/lifetime/drafts.md)
- [Forks in the client](../decisions/lifetime/forks-in-the-client.md)
- [Snapshots and forks](../decisions/lifetime/forks.md)
- [The hot base: relays by lanes](../decisions/lifetime/hot-base.md)
- [Exports, usage and expiry](../decisions/lifetime/managing.md)
- [One way to decide a replacement](../decisions/lifetime/one-way-to-replace.md)
- [Sessions with no holder](../decisions/lifetime/orphans.md)
- [Changing the time to live](../decisions/lifetime/set-ttl.md)

## Bugs

- [L602: a replacement undid the writes after a later resume](../bugs/lifetime/bug-L602-a-replacement-undid-a-resume.md)
- [W606: a deleted session stayed in the listing](../bugs/lifetime/bug-W606-a-deleted-session-stayed-listed.md)
- [L607: a draft with lost blocks replaced an intact session](../bugs/lifetime/bug-L607-a-draft-with-lost-blocks-was-published.md)
- [L710: a live draft expired after `set_ttl`](../bugs/lifetime/bug-L710-a-live-draft-expired.md)
- [L712: the replacement of a silent session undid a later resume](../bugs/lifetime/bug-L712-the-mark-decides-a-replacement.md)
- [W713: a stale read of etcd made a healthy session *lost*](../bugs/lifetime/bug-W713-a-stale-etcd-made-a-session-lost.md)
- [L823: `put --replace` undid a change of the time to live](../bugs/lifetime/bug-L823-a-replacement-undid-a-time-to-live.md)
- [W825, H824 and L827: three steps of a replacement did not go by the mark](../bugs/lifetime/bug-W825-H824-the-closed-mark-says-who-inherits.md)
- [L828: a session was deleted for an heir that had expired](../bugs/lifetime/bug-L828-a-waiting-heir-expired.md)
- [W829: a `set_ttl` that had ended the session failed for sure](../bugs/lifetime/bug-W829-a-failed-set-ttl-took-effect.md)
- [H830: a discard left the cluster full for a moment](../bugs/lifetime/bug-H830-a-discard-left-the-cluster-full.md)
- [L831 and L832: two ways in which a replacement that waits loses a session](../bugs/lifetime/bug-L831-L832-heirs-that-wait.md)
- [L1003 and L1011: a draft that had lost a block replaced an intact session](../bugs/lifetime/bug-L1003-L1011-an-unfit-heir-replaced-a-session.md)
- [L1010: a revival gave the name to a draft whose replacement had been cancelled](../bugs/lifetime/bug-L1010-a-lapsed-heir-got-the-name.md)
- [H1015: creates of unused names ended *in doubt* without any fault](../bugs/lifetime/bug-H1015-creates-in-doubt-without-a-fault.md)
- [W1251: a `discard` failed as *unavailable*, and had deleted the draft](../bugs/lifetime/bug-W1251-a-failed-discard-took-effect.md)
- [L1255, H1256: a session expired during its own commit, and a large commit evicted nothing](../bugs/lifetime/bug-L1255-H1256-a-long-commit-was-no-use.md)
- [L1541: the check of an heir does not outlast a pause of its publisher](../bugs/lifetime/bug-L1541-a-draft-that-fails-while-it-is-published.md)
- [H1823: a read of a snapshot that had gone waited for its dead holders](../bugs/lifetime/bug-H1823-a-gone-snapshot-waited-for-dead-holders.md)
- [L1853: a parent's lost end kept its snapshots from repair](../bugs/lifetime/bug-L1853-a-parents-lost-end-hid-its-snapshots.md)
- [W1960: a read-only token opened a parent that had been deleted](../bugs/lifetime/bug-W1960-a-read-only-token-found-a-deleted-parent.md)
- [W1961: a `snapshot` or a `drop` could fail for certain, and then take effect](../bugs/lifetime/bug-W1961-a-snapshot-outlived-its-read-only-token.md)
- [W1980: a failed `snapshot` could say that it had changed nothing, after its first copy was dropped](../bugs/lifetime/bug-W1980-a-snapshot-was-dropped-before-its-answer.md)
- [L3015: a draft with a lost block replaced a session that could be recovered](../bugs/lifetime/bug-L3015-a-damaged-draft-replaced-a-recoverable-session.md)
- [L3020: `put --replace` undid an acknowledged `set_ttl`](../bugs/lifetime/bug-L3020-put-replace-undid-a-time-to-live.md)
- [H3058: a create was *in doubt* although nothing had been deleted](../bugs/lifetime/bug-H3058-a-create-in-doubt-after-a-restart.md)
- [H3060: a replaced name still needs the old session's nodes (open)](../bugs/lifetime/bug-H3060-a-replaced-name-needs-the-old-nodes.md)
- [L4000: a deposed owner's `keep_last` dropped its successor's snapshots (open in part)](../bugs/lifetime/bug-L4000-a-deposed-owner-dropped-its-successors-snapshots.md)
- [L4001: the 33rd fork of a line lost its inherited blocks to three racks](../bugs/lifetime/bug-L4001-a-deep-fork-had-bulk-parity.md)
- [H4002: a deleted parent keeps all its headers while one child lives (open)](../bugs/lifetime/bug-H4002-a-deleted-parent-keeps-its-headers.md)
- [H4004: drops of one session's snapshots side by side end in doubt (open)](../bugs/lifetime/bug-H4004-drops-side-by-side-end-in-doubt.md)
- [H4005: many readers' snapshots of one session time out (open)](../bugs/lifetime/bug-H4005-snapshots-side-by-side-time-out.md)
- [L4021: a commit or a rewind that changed nothing did not keep its session](../bugs/lifetime/bug-L4021-an-empty-commit-was-no-use.md)
- [H4022: a long session is refused snapshots far below 1,024 (open)](../bugs/lifetime/bug-H4022-a-long-session-gets-few-snapshots.md)
- [H4160: a long draft is checked five times before it replaces (open)](../bugs/lifetime/bug-H4160-a-long-draft-is-checked-five-times.md)
