# L27: a restore of etcd ended all votes of full nodes

Found by independent testing.

**How it showed.** In a cluster that was full of small sessions, the documented restore made every session *lost*.

**Cause.** To note the restore, a node rewrote every closed vote two bytes longer. A full node had no room for that, and
then gave up its incarnation.

**Fix.** The anchor counts restores, and a vote stores that count when its mark is closed. A vote with an older count was closed
before a restore. So a restore rewrites one small entry. If even that finds no room, the node still gives up its votes,
since one that forgot the restore could make a session silently shorter.

**Test.** `*after_a_restore_in_a_well_filled_cluster`.

**Cost** (reasoned). Up to four bytes for each slot, once a cluster has been restored. Earlier builds ignore the count, so do not
roll back to one after a restore.
