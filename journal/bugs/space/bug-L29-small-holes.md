# L29: free memory in small holes took no usual block, and left repair without its reserve

**How it showed.** After half of the sessions with blocks of 128 KiB were deleted, `status` promised 205 MiB, and 20 MiB of 2 MiB
blocks fitted. Repair then stuck on nodes that were a third free. Found by independent testing, on real processes.

**The cause.** A fragment must be contiguous, and none was ever moved. The reserve for repair was only a number of bytes, so new
data took the last large stretch.

**The fix.** New data stays out of the reserve's place. A fragment that finds enough free bytes but no place has the fragments of
one stretch slid together (`store/packing.cc`). A move copies the bytes to free memory, adds the new entry and only then removes
the old one, so a crash finds the fragment whole. Lent fragments are not moved.

Packing in the background lost: a full cache would copy its whole arena again and again, although its holes fit its blocks.

**Tests.** `test_small_holes.py`, `Store.JoinsSmallHolesForLargeFragmentsAndStillLeavesRepairItsReserve`, and
`Crash.WhileFragmentsAreMovedTogetherLosesNoneOfThem`, which restarts after every instruction.

**The cost.** Only a write that would have been refused pays: one walk over the node's index, and up to 32 times its size in moved
bytes, at most 64 MiB, each copied at most twice. Other requests wait for that, a few milliseconds for a usual block (reasoned).
Without TLS, the kernel may still be sending from a place that was left; the reader's checksum catches that, as it does for freed
fragments. Repair still chooses the target of a move by its largest hole.
