# H5: a crowd of writers timed out

**How it showed.** 32 writers of 16 MiB each, on links that carry it all in 9 s, ran into their timeout of 30 s. Blocks of 1 MiB
did so too, on two seeds in five. Found by the outside review of `0f9f5e8`.

**The cause.** Unfinished fragments shared 48 MiB of heap, and each piece beyond that dropped another writer's fragment, which was
then sent again.

**The fix.** No piece drops another's. When the heap's share is used up, the fragment gets its place in the arena at once, or is
refused as *full*. That place counts against the tenant's quota, and is given back within 10 s of the last piece. Making writers
wait for the heap instead would have let one tenant hold up all others.

**Tests.** `CrowdOfWriters.*`, `HolderTest.LosesNoPieceOnceTheHeapIsFullOfThem`.

**The cost.** In a crowd, an abandoned fragment takes arena for up to 10 s, and a tenant may meet its quota one fragment sooner
(reasoned).
