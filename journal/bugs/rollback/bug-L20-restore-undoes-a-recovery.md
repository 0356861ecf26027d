# L20: a restore of etcd silently undid a forced recovery

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

Found by the outside review of `0f9f5e8`.

**How it showed.** A session was recovered by force and written. After a restore from an earlier snapshot it opened as it
had been before the recovery, without those acknowledged writes.

**Cause.** Only etcd knew of the recovery, if most of the old extent's nodes had been down ever since.

**Fix** ([R8](../../../docs/internals/protocol.md#r8)). Every Accept states the count of recoveries, and slots store it. A node that
is told to trust a restored etcd withholds its older votes until a survey has left out fewer racks than the smallest majority
has. An acknowledged write is on a majority, so the survey meets its count. If that is above the manifest's, the node ends
its votes, and the session answers *lost*. Nothing is freed, so `salvage` and `recover` still work.

**What is left.** The count was lost when the nodes that took a later write rebooted, so recoveries are now
[noted in nodes' folders](bug-L66-restore-undoes-a-deletion.md) too. The rest is [L31](bug-L31-late-nodes-after-a-restore.md).

**Two holes in the fix,** found by independent testing. A node that came back without `trust_catalog` raised the alarm, but
voted. It now withholds its older votes from the alarm on. And the survey was never repeated for nodes that started late, as it
now is when a member joins. The tests are `RecoveryAfterTheSnapshot.*`. A node that skips the procedure still votes until it has
heard from etcd, because nodes must serve while etcd is down.

**An attempt that failed.** Callers first waited 15 s for withheld votes. A forced recovery waits once for each reserved successor
too, and ran out of time in a random history. They now wait as long as for silent nodes.

**Tests.** `Rollback.*`, `RolledBackEtcd.Withholds*`, `RolledBackEtcd.KeepsASession*`, and `spec/rollback.pml`.

**Cost.** After a restore, older sessions open some seconds later (simulated: within 10 s on 18 racks). While five or more
racks have a member that is down, they are *lost, may return*, until those nodes are started or forgotten.
Handles that are still open cannot be used between the alarm and the restart with `trust_catalog` (reasoned).
