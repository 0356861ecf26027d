# S75: one tenant could stop the others' large writes

**How it showed.** A tenant sent two nodes the first byte of 66,000 fragments, and repeated that every 3 s. Every append of 2 MiB
by another tenant then timed out. Found by independent testing of the servers, on `514e66c`.

**The cause.** The fix of [H5](../flow/bug-H5-crowd-of-writers.md) bounded the number of a node's unfinished fragments, and refused each
newcomer at that bound.

**The fix.** At the bound, the tenant that has the most unfinished fragments loses one. Its writer sends it again, as after any
dropped piece.

**Tests.** `RoomyHolderTest.TakesPiecesWhileAnotherTenantHasFilledTheTableOfThem`.

**The cost.** About 100 bytes of heap for each unfinished fragment (reasoned).
