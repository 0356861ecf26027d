# S602 and H607: small blocks filled the index of a disk that was nearly empty

**Found by** an independent test of the real programs, by a model.

**How it showed.** With blocks of 1 KiB, disks were *full* at 11%, and a node could not move its arena to a disk of twice that size.
A tenant with a seventh of the cluster as its quota made it *full* for everybody in 4 s.

**Causes.** The index could hold a 24th of the disk, and nothing but the store knew of that second limit. Once it was half full, each tiny
fragment took a page of 4 KiB. And each reserved a whole page until its commit, so that 64 MiB of reservations stood for 2 MB of data.

**Fix.** There is one room. An index that outgrows its share borrows two bytes of the file's free pages for each of its own, and the drive
punches those pages out, so the folder stays within `disk`. Loans are entries of the index, and change with the commit that needs them. A
page is lent only once its release is committed, like one that is written. It comes back only after the index has been compacted, if its
files are too large without. Tiny fragments always go into the index, where they cost less than a page, and fragments reserve the pages that
they will share. A quota charges each entry at least what it would borrow, and counts again early enough to see padding.

An independent test of this fix, by a model, filled the cluster within a quota in another way. It wrote a block of 5 bytes together with one
of 3,000, and truncated the second away. The first then kept a page that nobody paid for. A slot now counts such remainders of its pages, for
quotas and gauges: `test_a_tenant_pays_for_the_pages_that_its_tiny_blocks_are_left_in`. Those that 0.3.0 has left are not counted. Moving the
survivor would free the page too, but needs a read and a second commit for each release.

That test also found an older bug **(H868).** After a power cut, the slots of revivals overfilled the index of a full disk, and truncations were refused.
Their reserve now lies beyond that of revivals: `DiskRoom.IsLeftForATruncationAfterRevivalsHaveOverfilledTheIndex`.

| Option that lost | Why |
|---|---|
| Charge a quota 21 times for each byte in the index | It mends S602 alone, and makes quotas as wrong as the disks were |
| A larger fixed share | It takes from large blocks, for which the system is made, and is still too small for some size |
| Headers in the file | A new format and a migration, and each listing would read the file |
| Count the loan, and punch nothing | On a file system of just that size, all nodes would run out of space together |
| Allocate nothing ahead | Any other program could then take the fragments' space |

**Cost.** A new prefix in the index, without a new version: a disk of 0.3.0 has no loans, and 0.3.0 takes lent pages for used ones. One more
thread. A file system that cannot punch holes gets a warning, and its folder may outgrow `disk`. The factor of two was only reasoned, and proved [too small](bug-H903-an-index-outgrows-its-room.md).

**Tests.** `test_disk_sizes.py`, `test_quota_with_disks.py` and `test_the_index_and_the_fragments_take_turns_at_one_disk` fail without the
fix. The scenarios `DiskRoom.*` add power cuts, and hold the charge against the room.
