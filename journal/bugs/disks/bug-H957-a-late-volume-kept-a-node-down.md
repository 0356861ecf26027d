# H957: a node that could not write beneath its late volume stayed down

**Found by** an independent test of the disks, by a model.

**How it showed.** A node started before the volume of its `dir`, which was a link to that volume, or lay beneath a mount point that only root may
write. It exited with 2, after which the packaged unit tries no more. So after a power cut no session revived until the nodes were started by hand.

**Cause.** The note of the volumes is in `dir`, and etcd's record is compared only once the node has stored an id. The failure to store one counted as a bad setting.

**Fix.** A node with a disk that cannot make or write its `dir` exits as *unavailable*.

**Cost.** If the setting really is wrong, the service repeats that message instead of giving up.

**Test.** `test_so_does_one_that_cannot_write_there_meanwhile`, which fails without the fix.
