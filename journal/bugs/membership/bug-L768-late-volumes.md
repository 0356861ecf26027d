# L768 and L769: nodes that start before their volume is mounted

**Found by** an independent test of W621's fix, by a model.

**How it showed.** After a power cut, nodes started without their volume, made empty folders and joined. Every session was *lost*, and
stayed so after the mount until it was recovered. If the volume was mounted while they ran, the next start deleted the real index, and
all data with it.

**Causes.** A node could not tell an unmounted volume from a blank disk, on which it must start. And RocksDB opens files by name, so
after the mount its new files and its deletions went to the real index.

**Fix (L768).**

- A node refuses to start in an empty folder beneath a mount point that is not mounted. It takes those from `/etc/fstab`, and notes its
  disk's in `dir`. The exit code lets the service try again. A blank disk that is mounted starts as before.
- The index is reached through the open folder, and the identity is written only to the folder that the node has locked.

A second independent test, by a model, got past the first version in three ways, which are closed: an old copy beneath the mount point, a
link in fstab, and a mount of the folder onto itself, as systemd's `ReadWritePaths` makes.

**The option that lost** was to refuse any disk that has gone missing. That breaks machines whose disks are wiped at each boot.

**What remained** was a `dir` on a volume that `/etc/fstab` does not list, and containers: see [L769](bug-L769-volume-of-the-identity.md).

**Tests.** `test_late_volumes.py`.
