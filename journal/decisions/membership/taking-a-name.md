# Taking a member's name

**A node takes a member's name only with that member's id and storage, or on the operator's word that these are gone.** The word is `forget`,
or `--replace` at a start. This replaced the guesses from `/etc/fstab` and the table of mounts, and the file `moved`. The rule is
[R23](../../../docs/internals/protocol.md#r23). The options were weighed by reasoning, and only the chosen one was built.

## The problem

A node that started with an empty folder, disk or arena ended its member's votes for good, although nobody had said that the data was gone.
Ten bugs came from guessing when that was meant: W621, L768, L769, L870, H871, H872, L952, L983, H957 and H982. Most were found by testing the fix before.
The guesses took 288 lines in the daemon, where the simulator could not run them, and covered only nodes with disks
([L1002](../../bugs/membership/bug-L1002-a-wrong-dir-without-disks.md)).

## What is compared, and where

| Option | Result |
|---|---|
| Record the folder's path for nodes without disks too | Closes L1002 alone. A wrong arena, and a missing volume at the same path, stay open |
| Everything in etcd, checked after the storage is opened | One place. But opening a blank disk spoils the real arena's witness, and the record is stale for a node that added its disk while etcd was away |
| Everything in etcd, checked before | A rebooted node would not listen until etcd answers, so `status` and `/healthz` would be silent after a power cut |
| Everything in the folder | A new or old folder knows nothing |
| **The folder notes the storage, and etcd has the id and the disk's stamp** | Chosen. The folder's check changes nothing, so a second start is refused like the first |

A reboot and a wrong arena both show an empty arena. The kernel's id of the boot tells them apart. Within one boot, the arena's place is the inode of its
folder, its name and the IPC namespace. Refusing *every* empty arena in the same boot lost: deleting it is the documented way to change `memory`, and then it
really is gone. With a disk the arena may be anywhere, since containers with their own `/dev/shm` rely on that. That showed one more loss: back at the first arena, its stale
witness made the disk doubt that incarnation. A witness now counts only against the disk's latest one.

A folder of an earlier release has no note. It starts if it has its disk or a witness. So a machine without a disk that reboots in the middle of that upgrade needs a
`forget`. Letting it in would have left the upgrade, in which all nodes restart at once, open to a mistyped `arena`.

## The word

| Option | Result |
|---|---|
| A file in `dir`, or a command that writes one | Nobody can run it in a pod that keeps exiting |
| Only a flag | Under systemd that is two edits and a restart, and whoever leaves it in has the old hazard |
| Only `forget` | It needs a running member, and erases what an old disk still has |
| **`forget`, with the flag for those two cases** | Chosen. The flag also serves drives that each boot wipes, which was [L768's](../../bugs/membership/bug-L768-late-volumes.md) reason against this rule |

A refused node exits, where it could wait, because only a new start sees a volume that was mounted meanwhile.

## Rollbacks of etcd

Equality would lock out the rightful node after a rollback, since etcd then has an older stamp or the former owner of the name. So both are counted, and only a node that
is *behind* etcd is refused. Epochs lost as the order, because a rollback under the old token may go unnoticed. The count of handovers is saved after the registration, so a crash
in between refuses too much. The disk's count is raised before it, or a crash would need a second `forget`. Stamps of earlier releases have no count, so such a disk gets one when it enters a later epoch.

## Calling slots gone

A node used to deny a slot before it had reached etcd, so an old copy made sessions *lost* for as long as etcd was away. Now it is silent until it is admitted. This is the first half of
what keeping votes over a reboot needs: such a node must also not vote until etcd has a stamp that it drew.

## What it costs

- One command for each machine or drive that is replaced under its old name, and for a damaged index. A `forget` takes 3 to 10 s.
- One more read of etcd at the start of a node with a disk.
- While etcd is out of every member's reach, a rebooted node's slots count as silent, and not as gone.

## What it cannot tell

- With `replace = true` for good, nothing is protected.
- A copy of a disk that is younger than its last stamp passes for the disk. If a node runs on one beneath a mount point, nothing is lost, but the volume is refused until the folder is copied to it again.
- A node that is killed between moving its arena to its first disk and noting that, and is then started without `disk`, passes.
