# L870: an old copy beneath a late volume passed for its node

**Found by** independent tests of [L769's fix](../membership/bug-L769-volume-of-the-identity.md) on the real programs, by models. They found H871 and H872 too.

| Id | How it showed | Cause |
|---|---|---|
| L870 | `dir` was copied to a larger drive, which was mounted over it. When those drives were late after a power cut, every session was *lost* until it was recovered | etcd's record of the volume bound only other ids, and the copy had the member's own. It then stamped etcd, so the real disk looked old too |
| H871 | A folder that was copied to a bind mount was refused | A move was told from a missing mount by the length of its path alone |
| H872 | A member with an unquoted `rack = 1.10` exited with 2 while its volume was late, and its service gave up | The reader of node.toml decided by itself that the node was new |

**Fix.** The checks were spread over the reader of the settings, the identity's file and three places of the node, with one rule for each folder. One class, `Volumes`, now applies
one rule to both before anything is written: a folder lies where its note says, unless it has *moved*. It has if it has its files and has gained a volume, or if the operator has
made the file `moved`. etcd's record binds every start that has not moved, whatever its id. A disk whose stamp is not etcd's leaves that alone until its node has registered.
A node with a disk cannot know that it is new, so it refuses a doubtful name with the code that is tried again.

An independent test of this fix, by a model, found three flaws, which are mended. A folder with the same path on both drives seemed to be in its place, so a place now includes
the number of mounts above it. A copy hid a volume that only `/etc/fstab` knew yet. And a rollback of etcd to before a move locked the real node out, because a move
was remembered for one start. The note and the member's record now have the time of the last move, and the later one counts. The note so no longer waits for etcd.

| Option that lost | Why |
|---|---|
| Ask for the operator's word at every move | It is simpler still, but 0.3.0 let a folder be copied to a larger drive |
| Accept any copy whose stamp is current | A fresh backup beneath the mount point would take over, and the volume would be refused from then on |
| Take a missing note for the operator's word, as before | A copy that 0.3.0 has left has none |

**Cost.** One field in a member's record. The note `disk-volume`, which was never released, is now `volumes`. A new node with a disk and a doubtful name exits with 6.

**What it cannot tell.** A container cannot tell a new bind mount of its host from a missing one, so that move needs `moved`. A member is protected only once it has registered under this release. A copy without a newer note is refused only when it has reached etcd,
and has by then used the arena. If the machine was not rebooted, that costs the node its votes, as a reboot would.

**Tests.** `test_an_old_copy_beneath_the_volume_does_not_pass_for_the_node`, `test_a_folder_may_be_copied_to_a_volume_of_its_own` and
`test_a_name_that_is_written_as_a_number_does_not_end_the_wait` fail without the fix.
