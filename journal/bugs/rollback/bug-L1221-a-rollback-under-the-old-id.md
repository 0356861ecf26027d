# L1221: a rollback under etcd's old id could go unnoticed, and free later sessions

**Found by** an independent test of real processes, by a model, twice each with and without disks. The simulator showed it too.

**How it showed.** The nodes were down, and etcd was restored without a new `--initial-cluster-token`, against [the procedure](../../../docs/operating/incidents.md#rolling-etcd-back). So it kept its id.
Another user of that etcd then took its revision past the highest that the nodes had seen. They started with no alarm. Sessions that had rolled since the snapshot were called
*lost*, and within a minute those that were newer than it were freed, so a newer snapshot could not bring them back. Nodes that kept running noticed the rollback.
With no other writer, the nodes' own writes at their start could have the same effect if the snapshot was only a few revisions behind: 13 of 14 freed the session (simulated).

**Cause.** A node stored only etcd's id and its highest revision, which anybody can advance. A running node also knew when each of its manifests last changed, but forgot that when it stopped.

**Fix.** The node stores [two landmarks](../../decisions/rollback/landmarks.md), and etcd must show them before the node acts on it. What they cannot show is [L1130](bug-L1130-a-change-of-the-last-second.md).

**Tests.** `UnderTheOldId.*`, `test_old_token.py` and `landmarks.pml`. Every run of `--rollbacks` ends with such a rollback, and four planted bugs undo parts of the fix.
