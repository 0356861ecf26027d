# A witness outside the arena

**A node proves that its arena is unbroken by a digest in a System V shared memory segment.** So it keeps its votes over
a crash, without etcd.

In 0.1.0 every start was a new incarnation, unless a clean stop had left a token in etcd. After SIGKILL of every node, none of 200
sessions could be resumed, and killing nodes in turn lost 1,864 of 2,000. Nothing in an arena can tell a node that it is the one that it
last answered from. These options were compared by reasoning:

| where the proof is kept | why not |
|---|---|
| in etcd, for every vote | a round trip to etcd in every append, and no writes while etcd is away |
| in a second file beside the arena | restoring the folder restores both, which is the usual way to restore |
| in the arena's timestamps or attributes | a system call for every vote; `cp -a` copies most of them; `ctime` is too coarse, and `chown` changes it |
| in a descriptor that systemd or a helper process holds | it needs systemd, or a process that outlives the service's cgroup and its container |
| in the kernel's keyring | a system call for every vote, and Docker's default profile forbids it |
| **in a System V shared memory segment** | chosen: plain stores, no file to copy, and in Docker and Kubernetes it lasts as long as `/dev/shm` |

The witness holds a digest, since a counter would match an arena with a damaged vote. A crash can fall between the two stores, so it holds
the digests from before and after a change, and a start discards the one that it did not find. [witness.pml](../../../spec/witness.pml) checks that.
A node that has no proof is a new incarnation, which must not look ready [while sessions still count on it](../operating/safe-to-stop.md).

- The kernel does not free a segment with its arena. Every start removes those whose arenas are gone.
- The token survived a new IPC namespace, or a reboot with the arena on disk, and the witness does not. Such a node is now a new
  incarnation, as is every node that is upgraded from 0.1.0.
- The token caught a virtual machine that was restored to a snapshot taken while its node was stopped. The witness is a part
  of that snapshot. A snapshot with the node running was never caught.
