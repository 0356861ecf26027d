# Disks and power cuts

**What holds now.** A node with [a disk](../decisions/disks/disks.md) keeps all its holdings there, and its arena is a cache. A reply waits
for the commit of what it reveals. After a reboot its votes go on as [cold ones](../decisions/disks/cold-votes.md), under a stricter quorum, until a paced roll replaces them.

**What lost.** Guessing from fstab and the mounts whether an empty folder means a lost disk or a missing volume. Reviving each session by a recovery, which made every resume wait for etcd.

**What its bugs have in common.** Few are in the protocol. Most are in what surrounds a disk: a wrong path or a late volume that passed for
a blank drive, file systems that behave differently when full, and an index that outgrew its share.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [Cold votes](../decisions/disks/cold-votes.md)
- [Disks](../decisions/disks/disks.md)

## Bugs

- [Suspects about disks, and what a try showed](../bugs/disks/suspects-disks.md)
- [S602 and H607: small blocks filled the index of a disk that was nearly empty](../bugs/disks/bug-S602-H607-the-index-had-a-fixed-share.md)
- [H605: a file system that was full for a moment kept a node down](../bugs/disks/bug-H605-passing-errors-were-invalid.md)
- [H609: nothing revived while one of three machines stayed dead](../bugs/disks/bug-H609-no-revival-with-few-racks.md)
- [H610: with disks, one overwrite ended the stream of a large session](../bugs/disks/bug-H610-holds-were-weighed-by-the-slot.md)
- [L613: a passing read error destroyed fragments](../bugs/disks/bug-L613-passing-read-error.md)
- [H615: a start enlarged a disk that it then refused, and refused a size that fitted](../bugs/disks/bug-H615-a-start-sized-the-disk-too-early.md)
- [W705: `status` promised that disks without some of their files outlive a power cut](../bugs/disks/bug-W705-parts-of-a-disk-go-unnoticed.md)
- [L760: a node erased an index that a later RocksDB had written](../bugs/disks/bug-L760-later-rocksdb.md)
- [H761: on XFS a node started only once](../bugs/disks/bug-H761-second-start-on-xfs.md)
- [H762: on btrfs, overwrites ended nodes of a half-empty cluster](../bugs/disks/bug-H762-overwrites-on-btrfs.md)
- [H804: a partition and one reboot fenced owners whose sessions had their majority](../bugs/disks/bug-H804-needless-revival.md)
- [H860 to H865: small bugs of disks, `up` and node.toml](../bugs/disks/bug-H860-small-ones-of-disks-and-settings.md)
- [H869: a false entry in a disk's map of free space stopped its node](../bugs/disks/bug-H869-a-false-map-of-free-space.md)
- [L870: an old copy beneath a late volume passed for its node](../bugs/disks/bug-L870-an-old-copy-beneath-a-volume.md)
- [W873: a busy cache was called full](../bugs/disks/bug-W873-a-busy-cache-was-called-full.md)
- [H903: a disk's index outgrew its room](../bugs/disks/bug-H903-an-index-outgrows-its-room.md)
- [L952: a wrong `disk_dir` made every session *lost*](../bugs/disks/bug-L952-a-wrong-disk-dir.md)
- [H957: a node that could not write beneath its late volume stayed down](../bugs/disks/bug-H957-a-late-volume-kept-a-node-down.md)
- [H982: a node insisted on a disk that it never had, or no longer had](../bugs/disks/bug-H982-a-refused-disk-was-noted.md)
- [L983: a wrong `dir` made every session *lost*](../bugs/disks/bug-L983-a-wrong-dir.md)
- [H1320: resumes of one session hold each other up on disks (open)](../bugs/disks/bug-H1320-resumes-duel-on-slow-disks.md)
- [W1540: a node blanked its arena before it had noted its first disk](../bugs/disks/bug-W1540-a-first-disk-was-noted-too-late.md)
- [L3006: streams from slow disks starved repair](../bugs/disks/bug-L3006-streams-starve-repair.md)
- [L3007, H3030: other sessions' trims starved repair and resumes](../bugs/disks/bug-L3007-trims-starve-repair.md)
- [L3013: one passing EIO at a node's start made it delete its intact index](../bugs/disks/bug-L3013-passing-error-at-the-start.md)
