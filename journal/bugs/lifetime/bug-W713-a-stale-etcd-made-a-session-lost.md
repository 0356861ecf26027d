# W713: a stale read of etcd made a healthy session *lost*

**How it showed.** In the simulator, while [a suspect](../verdicts/suspects-sessions.md) was tried. A gateway's "linearizable" reads were answered from the past, as etcd 3.4
can do after a pause. The manifest's open extent had long been dropped, so a resume said *lost*. It was not shown on real processes.

**The cause.** *Not found* and *exists* were confirmed by a read through etcd's log, and *lost* was not.

**The fix.** The read of the manifest that may end in *lost*, for a log's end, a block or a header, goes through the log. Doing so for every linearizable lookup
lost, because a storm of resumes would then queue behind etcd's writes.

**What it cost.** One entry in etcd's log for each such verdict, and no round trip. `Lookup` has a new field, which a gateway of 0.3.0 ignores.

**Test.** `StaleEtcd.DoesNotMakeAResumeSayLost`. The paths of a block and of a header have no test of their own.
