# L111: `ok-to-stop` and `status` counted the votes of a node with the alarm of a restore

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

Found by independent testing of the operator's tools, as a hole that the last fix of [L67](../rollback/bug-L67-forgotten-members-after-a-restore.md) had opened.

**How it showed.** A machine was off during a restore of etcd, and later started by itself, without `trust_catalog`. It rightly withheld its votes in all older sessions. But after 30 s
`ok-to-stop` allowed another rack to stop, and `status` said that one more may fail. With that rack stopped, all twenty sessions answered *lost*.

**Cause.** The node objected for 30 s, to give the stewards time to notice. They never did, because it listed its slots in the right incarnation, and they take that for a vote.

**Fix** ([R8](../../../docs/internals/protocol.md#r8)). A listing says that the slot's vote is withheld. The steward treats it as lost: it leaves it out of the margin, calls the session short, and rolls the extent.
The alarm is now a grade of the node's handicap by itself, so stewards look again when it is raised.

**Why it is safe.** The roll is an ordinary one, by a steward that trusts etcd, with a majority of slots that have had their survey. It would also have happened had the node stayed off.

**An option that lost.** The node could object for as long as it withholds a vote, as it does [during its survey](bug-T103-withheld-vote.md). But only a restart ends an alarm, so one such node would again hold up all others for good.

**Tests.** `AlarmBesideAnOlderSession.*`.

**Cost** (reasoned). Each older session on such a node rolls once. The last release ignores the new field, so its stewards still count those votes.
