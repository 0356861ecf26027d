# H158: an old handle never reported a loss if a holder's machine had been replaced

**How it showed.** Seed 9529230 of the campaign failed on `8134435`, because a stream timed out again and again on a healed cluster. Its handle had been open
since before a holder was replaced by a new node at the same address. A block was lost, and every read of it was *unavailable*.

**The cause.** A caller gives up a silent holder only once the other nodes presume it dead (R11). The handle had kept the old holder's address, and looked that verdict up
by the address. So it found the successor, which was alive, and waited for ever. Searches for missing headers asked in the same way.

**The fix.** The verdict is looked up by the node's id, as every request has been addressed since [L5](../membership/bug-L5-whom-a-request-is-for.md).

**Why it is safe.** A holder that is a member has its own entry, so nothing changes for it. One that has been replaced was already taken for dead by every new handle.

**Tests.** `RepairTest.AnOldHandleDoesNotTakeAHoldersSuccessorForASignOfItsLife`.

**The cost.** None is known.
