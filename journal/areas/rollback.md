# Rolling etcd back

**What holds now.** No vote outlives a rollback of etcd: the operator's command begins a new [epoch](../decisions/rollback/epochs.md). It
rebuilds each manifest from [a census](../decisions/rollback/census.md) of what all members hold, helped by each slot's
[past](../decisions/rollback/pasts.md), and [checks every block](../decisions/rollback/rollback-safeguard.md) before etcd takes it. Nothing
is freed until the operator says so. Older entries call a rollback a *restore*.

**What lost.** Letting nodes go on with their votes and mending each disagreement with the snapshot. Retracing a session by following its
marks. A copy of the manifest in each slot lost for its size, and is the likely next design, since it would need no snapshot.

**What its bugs have in common.** This is the fourth design, and it infers history from hints. Nearly every bug is a second event between
the snapshot and the rollback, or soon after it: a power cut, a compaction, a deletion, a rolling reboot, or nodes that came late.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [Finding sessions after a restore of etcd](../decisions/rollback/census.md)
- [After a restore of etcd](../decisions/rollback/epochs.md)
- [Noticing a rollback by landmarks](../decisions/rollback/landmarks.md)
- [What a slot knows of the log before it](../decisions/rollback/pasts.md)
- [A safeguard for rollbacks](../decisions/rollback/rollback-safeguard.md)

## Bugs

- [Suspects of freeing, rollbacks and old seeds](../bugs/rollback/suspects-rollback.md)
- [L4: a restore of etcd lost sessions if a node had rebooted or restarted](../bugs/rollback/bug-L4-restore-after-a-reboot.md)
- [H14: after a restore of etcd, `recover` never ended](../bugs/rollback/bug-H14-recovery-after-a-restore.md)
- [L20: a restore of etcd silently undid a forced recovery](../bugs/rollback/bug-L20-restore-undoes-a-recovery.md)
- [L25: a restore of etcd brought back a dropped extent, as a gap](../bugs/rollback/bug-L25-dropped-extent-returns.md)
- [L27: a restore of etcd ended all votes of full nodes](../bugs/rollback/bug-L27-restore-of-full-nodes.md)
- [H30: extents that a restored etcd had forgotten were never freed](../bugs/rollback/bug-H30-forgotten-extents.md)
- [L31: a restore undoes a recovery until the newer nodes have started](../bugs/rollback/bug-L31-late-nodes-after-a-restore.md)
- [W31: a resume blamed a restore of etcd that had not happened](../bugs/rollback/bug-W31-false-restore.md)
- [L66: a restore of etcd undid a forced deletion](../bugs/rollback/bug-L66-restore-undoes-a-deletion.md)
- [L67: members that were forgotten after a restore were never asked](../bugs/rollback/bug-L67-forgotten-members-after-a-restore.md)
- [L68: an old note of a deletion made an intact session lost](../bugs/rollback/bug-L68-stale-note-of-a-deletion.md)
- [L69: after a restore, a machine that had changed clusters could not rejoin](../bugs/rollback/bug-L69-restore-undoes-a-move.md)
- [W81: one node with the alarm of a restore made a later session *lost*](../bugs/rollback/bug-W81-roll-beside-an-alarm.md)
- [L110: three more ways in which a restore of etcd undid a forced change](../bugs/rollback/bug-L110-what-a-survey-missed.md)
- [W111: after a restore, a session was called lost for good and came back](../bugs/rollback/bug-W111-roll-that-was-not-chosen.md)
- [L400: a restore of etcd repeated a forget](../bugs/rollback/bug-L400-restore-repeats-a-forget.md)
- [L401: a restore of etcd lost a longer time to live](../bugs/rollback/bug-L401-ttl-in-an-empty-extent.md)
- [L440: a restore of etcd loses the writes after a roll on full nodes](../bugs/rollback/bug-L440-roll-on-full-nodes.md)
- [W440: after a restore of etcd, *lost* overlooks slots that moved since the snapshot](../bugs/rollback/bug-W440-slots-that-moved-since-the-snapshot.md)
- [W501: a restore undid a truncation, and did not list the session](../bugs/rollback/bug-W501-unlisted-truncation.md)
- [H503: a cluster that was full of tiny sessions could not finish a rollback, or repair a reboot](../bugs/rollback/bug-H503-restore-of-tiny-sessions.md)
- [W521: a revival that etcd has forgotten is repeated](../bugs/rollback/bug-W521-forgotten-revival.md)
- [L603: a rollback brought back a write that a revival had discarded](../bugs/rollback/bug-L603-rollback-revives-a-write.md)
- [L604: a compaction, a rolling reboot and a rollback lost a session](../bugs/rollback/bug-L604-copies-forget-drops.md)
- [L605: one power cut since the snapshot made a rollback lose writes](../bugs/rollback/bug-L605-rollback-after-a-power-cut.md)
- [L606: `--without-newer-nodes` gave up blocks, and named nothing](../bugs/rollback/bug-L606-blocks-given-up-in-silence.md)
- [W720: a recovery of 0.2.0 was said to have kept no block](../bugs/rollback/bug-W720-length-of-an-old-recovery.md)
- [L721: late nodes freed a session that had been called lost](../bugs/rollback/bug-L721-session-on-late-nodes.md)
- [L722: the command called a replaced session lost, and its advice deleted the heir](../bugs/rollback/bug-L722-replaced-session-called-lost.md)
- [L723: a rolling reboot erased the sessions that were being spared](../bugs/rollback/bug-L723-reboots-erase-spared-sessions.md)
- [L724: nodes of 0.3.0 freed the sessions that the command said were kept](../bugs/rollback/bug-L724-rollback-amid-an-upgrade.md)
- [L725: a rollback to an older snapshot spoilt one to a newer](../bugs/rollback/bug-L725-position-taken-twice.md)
- [L726: an empty session that the snapshot lacked was neither named nor kept](../bugs/rollback/bug-L726-empty-later-session.md)
- [L840: a session that only late nodes had could still be destroyed](../bugs/rollback/bug-L840-late-nodes-lose-a-session.md)
- [L841: `status` and `/readyz` let a rolling reboot erase spared sessions](../bugs/rollback/bug-L841-status-allows-reboots.md)
- [L842: a node erased its data when it started against a rolled-back etcd](../bugs/rollback/bug-L842-reply-after-the-alarm.md)
- [L843: a rollback to a snapshot of 0.2.0 did not bring working sessions back](../bugs/rollback/bug-L843-snapshot-of-0.2.md)
- [W844: a stale read of etcd hid sessions from a listing](../bugs/rollback/bug-W844-stale-listing.md)
- [L845: after a recovery by 0.3.0, a second rollback stranded writes](../bugs/rollback/bug-L845-second-rollback-after-0.3.0.md)
- [L848: `rm --lost` deleted a session whose nodes had all missed `accept-restore`](../bugs/rollback/bug-L848-rm-lost-and-late-nodes.md)
- [L849: a rollback held back a session that 0.2.0 had recovered after the snapshot](../bugs/rollback/bug-L849-recoveries-of-0.2.md)
- [L850: `rm --lost` still deleted a session whose nodes had missed `accept-restore`](../bugs/rollback/bug-L850-late-nodes-again.md)
- [W851: `accept-restore` called a later session kept, although it was destroyed](../bugs/rollback/bug-W851-destroyed-sessions-called-kept.md)
- [L1009: `accept-restore` passed over displaced nodes](../bugs/rollback/bug-L1009-displaced-nodes-were-passed-over.md)
- [H1018: after a second rollback, `accept-restore` refused seeds without an id](../bugs/rollback/bug-H1018-bare-seeds-after-a-second-rollback.md)
- [L1130: a copy of etcd's folder can free a session that its nodes have not heard of (open)](../bugs/rollback/bug-L1130-a-change-of-the-last-second.md)
- [L1221: a rollback under etcd's old id could go unnoticed, and free later sessions](../bugs/rollback/bug-L1221-a-rollback-under-the-old-id.md)
- [L3022: `accept-restore` freed a later session unasked](../bugs/rollback/bug-L3022-later-session-under-an-unread-name.md)
- [H3059: after a rollback, a deleted session stays *lost for now* (open)](../bugs/rollback/bug-H3059-a-deleted-session-stays-lost-for-now.md)
- [W4024: after a rollback, `status` calls a deleted parent's freed blocks lost (open)](../bugs/rollback/bug-W4024-freed-blocks-are-called-lost.md)
- [W4025: `accept-restore` says that a session which it has recovered is not in the snapshot (open)](../bugs/rollback/bug-W4025-a-recovered-session-is-called-missing.md)
- [W4026: a snapshot that a rollback brings back without its extent is *lost for now* for ever (open)](../bugs/rollback/bug-W4026-a-revived-snapshot-is-lost-for-now.md)
- [H4180: a node dialled an etcd with a bad certificate again and again, and did not say why](../bugs/rollback/bug-H4180-a-refused-certificate-was-dialled-for-ever.md)
