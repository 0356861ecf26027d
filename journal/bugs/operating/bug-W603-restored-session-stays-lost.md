# W603: `status` called a restored session lost, and advised deleting it

An independent test of the real programs, by a model, found it on `7c022a74`.

**How it showed.** After a power cut without disks, a session was restored by `import`. It could be read, but stayed LOST in `status` and the metrics for good.

**Cause.** The orphan sweeper dropped a suspect if its name was no longer listed, or its manifest had a majority. An import leaves a link under the name, which is listed and has no manifest.

**The same mistake elsewhere.** Every other verdict of the sweeper stood until the next sweep, which is five minutes away among 60,000 sessions. So did the advice to delete a session that had been
made anew, or revived from disks. A second independent test, by a model, showed the latter. A holder's cache reads a link as a deletion, which is right.

**Fix.** A name without a manifest is no suspect. The up to 100 suspects that `status` names are read again every 2 s, and the next hundred at once if any was cleared.

**An option that lost.** A hint to the sweeper at each deletion or revival could be lost ([L601](../repair/bug-L601-steward-misses-a-move.md)).

**Cost.** One read of etcd every 2 s, while sessions are reported as lost. Behind 100 that really are, the *count* still waits for the sweep.

**Tests.** `TrueReports.ASessionThatWasRestoredFromItsExportIsNotCalledLost` and `TrueReports.NorUntilTheSweepOfManySessionsComesRoundToIt` fail without the fix.
