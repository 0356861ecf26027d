# W604: `status` promised that removed disks outlive a power cut

An independent test of the real programs, by a model, found it on `7c022a74`.

**How it showed.** The files of every node's disk were removed. The nodes went on with their open descriptors, `status` said "every session outlives a power cut", and a restart lost everything.

**Cause.** A node checked every second that its id and its arena are still in place, but not its disk. The verdict on a power cut ignored alarms, so it missed a removed id too.

**Fix.** The node also checks that the file of fragments and the index's `IDENTITY` are the ones that it opened, which covers a replaced file or folder too. Any alarm withholds the promise.

**An option that lost.** A flag for just those alarms that concern storage would have to be kept right for every new alarm. A revival needs etcd and enough racks too, which is what most of the others are about.

**Cost.** Two descriptors and four calls of stat a second.

A second such test got past that check: see [W705](../disks/bug-W705-parts-of-a-disk-go-unnoticed.md).

**Test.** `test_removed_disks.py` fails without the fix.
