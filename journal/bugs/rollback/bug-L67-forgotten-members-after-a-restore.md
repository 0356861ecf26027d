# L67: members that were forgotten after a restore were never asked

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

Found by independent testing of the fixes of [L31](bug-L31-late-nodes-after-a-restore.md) and [H10](../membership/bug-H10-ghost-member.md), which caused it.

**How it showed.** A session is recovered by force on nodes that joined after the snapshot. After the restore the older nodes remember
those, and then they are forgotten. The operator may do that, or a node that has or once had their address. They start after all, and with
all nodes up a resume still gets the session as it was before the recovery.

**Causes.** The survey was repeated when the number of names or of records in etcd rose. Forgetting a member writes a record, so its
return changed neither. And a member that had lost its address was not waited for, although it may only have been about to start at another.

**Fix** ([R8](../../../docs/internals/protocol.md#r8)).

- The digest of the members now says of each name whether it is remembered, forgotten or registered, and by which node. The survey is
  repeated when that digest changes. A survey counts only if the surveyor has the same digest, so it cannot miss a return that the asker has seen.
- A survey after a restore counts a member that has only lost its address as missing. That holds for members in the snapshot too.
- Until a node has had its survey, it has no predecessor forgotten, and lists such members as down, so that the operator can forget them.
  Its folder keeps those that etcd lacks.

**Why it is safe.** All this only makes nodes wait or ask again. The digest depends on the records alone, so all copies come to agree on it.
Once one survey is complete, the nodes that it left out are too few for a majority, so a successor may then forget as before.

**An option that lost.** Never forgetting a remembered member automatically would have brought back the ghosts of H10.

**What that left.** A new machine without `trust_catalog` still had its predecessor forgotten at once: see [L110](bug-L110-what-a-survey-missed.md).

**A lead from the same testing.** For some seconds after nodes had raised the alarm of a restore, `status` still said that everything is
readable. A node with that alarm and any slot now answers that a session is unchecked (`RollbackAlarm.*`).
At first it did so for good, and further testing found that one such node kept `/readyz` and `ok-to-stop` from ever saying yes. It now does so for
30 s from when it is first asked.

**Tests.** `RecoveryAfterTheSnapshot.*WereForgotten*` and `RecoveryAfterTheSnapshot.*Addresses*`, of which one is the twin that opens the session, and `spec/surveying.pml`.

**Cost** (reasoned). Machines that were replaced at their addresses since the snapshot now count as missing, like those that were replaced
elsewhere. If they are in five or more racks, the operator must forget them. Forgetting a member after a restore causes one more survey.
