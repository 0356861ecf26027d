# L952: a wrong `disk_dir` made every session *lost*

**Found by** an independent test of the disks, by a model, as a lead. A second one showed it on nine nodes.

**How it showed.** Three nodes were stopped, and started with a mistyped `disk_dir`. All were ready, and every session was *lost*. That
stayed so after the path was corrected, since the blank disks had replaced the stamps in etcd (R17). `rm --lost` and the KV caches delete on that word.

**Cause.** The note in `dir` was searched by the folder's path. A path that it did not have passed for a first start.

**Fix.** A node refuses a new path that has no disk, unless the operator has created `moved`. It writes nothing, and exits as *unavailable*.

Nodes that lost the setting `disk` started empty too, as the guide warned. Their sessions were *lost*, which is meant to be final, until the setting was back.
Such a node now refuses to start while the noted folder has its disk. To take a disk away already meant emptying that folder.

**What failed.** A first version also refused a new path while the old one still had a disk, to catch an old copy. But a start on
another node's disk noted that path before it was refused, and the way back was then barred. The fix itself had that flaw too ([H982](bug-H982-a-refused-disk-was-noted.md)),
and missed a wrong `dir` ([L983](bug-L983-a-wrong-dir.md)).

**What it cannot tell.** An old copy at the new path is an old disk, as it would be at the old path.
A node has no note before its first start under this release.

**Cost.** A drive that is replaced by one at another path needs `moved`.

**Tests.** `test_a_wrong_path_on_all_nodes_loses_nothing` and `test_a_node_starts_without_its_disk_only_once_that_is_emptied` fail without the fix.
