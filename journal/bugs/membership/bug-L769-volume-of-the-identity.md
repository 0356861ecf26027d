# L769: a node whose own folder was not mounted replaced itself

**Found by** an independent test of the real programs, by a model.

**How it showed.** After a power cut, nodes started before the volume of their `dir` was mounted, and `/etc/fstab` did not list it.
Each drew a new id and took its own name. Every session was *lost* until it was recovered. In a container the same happened with
`disk_dir`, since a container's folder is a mount whatever its host has mounted.

**Cause.** All that the machine knew of its volume was on that volume. And [L768's](bug-L768-late-volumes.md) note had the mount
point, which never changes in a container.

**Fix.** The kernel's table of mounts says which folder of a file system each mount shows. That gives a folder's path *within its
volume*: /node with a drive at /mnt, and /mnt/node without. A container sees the same difference. A member with a disk records hashes of
that path and of its `dir` in etcd. Another node with the same name and `dir`, but another such path, does not register. It removes its
arena and exits as *unavailable*. The check is part of the compare-and-swap that would replace the member. The note for `disk_dir` has
the same path now, and a running node raises its alarm if something is mounted over its folder.

An independent test of this fix, by a model, found two flaws, which are mended. With `disk_dir` on a drive that *was* mounted, the new id met
the old disk first, and the node exited for good, with the advice to empty it. And a folder that had been copied whole to a drive of its own was refused.

| Option that lost | Why |
|---|---|
| Never replace a member with a disk unless it is forgotten | It covers more, but machines whose drives are blank at each boot would need an operator each time |
| Record the mount point | A container always has it |
| Record the file system's id or device | A new drive has another, and devices are numbered anew at each boot |

**Cost.** Two fields in a member's record, which 0.3.0 ignores. A new machine with the same name and `dir`, and another layout of its
volumes, needs a `forget` first. A refused start leaves an id and an empty disk beneath the mount point. They are not deleted, since the
real ones may appear under those names at any moment.

**What it cannot tell.** An old copy of `dir` beneath the mount point has the member's id: see [L870](../disks/bug-L870-an-old-copy-beneath-a-volume.md). A member is
protected only once it has registered under this release.

**Tests.** `test_a_node_waits_for_the_volume_of_its_identity`, `test_a_container_waits_for_the_volume_of_its_host` and
`test_a_machine_whose_volume_is_gone_joins_empty` fail without the fix.
