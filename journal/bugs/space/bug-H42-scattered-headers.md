# H42: the memory of deleted tiny blocks took no large ones

**How it showed.** A cluster was filled with blocks of 100 bytes, and all but the last three of about 60 sessions were deleted.
`status` said that 81 MiB fit, and writes were *full* after 30. Found by independent testing, on real processes.

**The cause.** Fragments cannot go below the end of the arena's table, which its highest entry sets. [The fix of
L29](bug-L29-small-holes.md) moves fragments, but no entry was moved down.

**The fix.** A fragment that finds no place, and would if the table had no holes, has the highest entries moved into them
(`store/packing.cc`). If no hole fits the highest, low entries are moved first, so that their holes join.

**Why it is safe.** A copy is added before the original is removed, both through the witness. A start already kept one of two equal
entries, in earlier releases too. A damaged entry is not copied, so no damage gets a new checksum.

**Tests.** `test_scattered_headers.py`, `Store.TakesLargeFragmentsWhereTheEntriesOfTinyOnesWere`, and
`Crash.WhileEntriesAreMovedDownLosesNoneOfThem`, which restarts after every instruction.

**The cost** (reasoned). Only a write that would have been refused pays: one walk over the node's index, and a move of entries of
usually its own size plus 128 KiB. That is some milliseconds for a usual block, during which other requests wait.
