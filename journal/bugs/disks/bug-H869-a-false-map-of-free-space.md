# H869: a false entry in a disk's map of free space stopped its node

**Found by** a model that read the code, while it tried [the suspects about disks](suspects-disks.md). The fuzzer of the index had excused it.

**How it showed.** With two holes that overlap, the node ended at an assertion at every start. A hole over a fragment did that once the fragment was freed, and could have it
overwritten before. A false loan erased a fragment's pages at the start. Only bad memory or a bug writes such entries behind good checksums.

**Cause.** The map was trusted, although it only repeats what the records say.

**Fix.** A start checks that holes and loans lie apart within the file, and add up to its size with the slots' sums. It has read all of those anyway. If they do not, or
if a range is later freed twice or lies beyond the file, the map is drawn again from the records. Fragments that claim the same place are left to repair. That also
wins back the pages of a record that the index has lost.

| Option that lost | Why |
|---|---|
| Start blank | One bug would erase all disks |
| Ignore the second freeing | The map would stay false, and hand out pages that are in use |
| Store no map, and draw it at each start | A start would read every record |

**Cost.** The node pauses while it reads all records. A false entry that keeps the sum shows only when its range is freed, and may cost fragments until then, which their checksums reveal.

**Tests.** `FalseMap.*`. The fuzzer of the index no longer excuses an assertion. It then found a record whose fragment lay nowhere, which now counts as having none. It also hung on a slot with the highest number, and such slots are now left out.
