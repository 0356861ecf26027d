# L611: a reboot deleted the cluster of `up --disk`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** An orderly reboot or a closed terminal deleted a local cluster's disks. Only a power cut kept them.

**Cause.** `up` in the foreground took the cluster down at any signal, which dates from before disks.

**Fix.** A signal only stops a cluster that has disks. That holds for Ctrl-C too, which used to be announced as deleting the
data: it is how people stop a server before they reboot. `up` now says that only `down` deletes it.

**Cost.** The disks and the arenas stay until `down`.

**Test.** `test_a_signal_stops_a_cluster_with_disks_and_keeps_them`.
