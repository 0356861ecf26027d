# W1540: a node blanked its arena before it had noted its first disk

**How it shows.** An operator adds `disk`, and the file system under `dir` is full. The node moves its arena to the disk, fails to write `last-start`, and exits. The operator takes the setting
back. The node then starts empty, and says nothing. On all three nodes of a small cluster, 5 of 5 sessions were *lost*, although they were whole with `disk` again (measured on real processes).

**Cause.** The folder's note was saved after `DiskStore::open`, which ends by giving the witness to the disk and blanking the arena.

**Cure.** The note is saved between the import and that step. To save it before the import would be wrong, since a disk that is too small must still let the node start without it.

**Test.** `FirstDisk.ThatCannotBeNotedLeavesTheArenaItsVotes`.
