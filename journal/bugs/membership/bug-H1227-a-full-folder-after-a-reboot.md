# H1227: a rebooted node did not start while the file system of its `dir` was full

**Found by** an independent test of [L1002's fix](bug-L1002-a-wrong-dir-without-disks.md), which caused it, by a model. It was never released.

**How it showed.** Logs had filled the file system of `dir`, and the disks were elsewhere. After a power cut all nodes exited with 9. Nothing was lost.

**Cause.** The note of the last start had the boot and the incarnation, so each reboot had to write it.

**Fix.** The note of a node with a disk has neither, since only the disk is looked for. A node without one must still write it, or a wrong arena would pass for the rest of that boot.
Such a node has no data to bring.

**Test.** `test_nor_does_it_need_room_in_dir_if_the_disk_is_elsewhere`.
