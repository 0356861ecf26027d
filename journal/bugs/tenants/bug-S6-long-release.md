# S6: one Release froze a node

**How it showed.** A node answered nobody for 9 s. Found by the outside review of `0f9f5e8`.

**The cause.** A slot took any number of records under different ballots. They are in a sorted vector, which a Release shifted
once for each record.

**The fix.** A Release erases its records in one pass. A slot takes at most 131,072 records, twice the numbers of an extent, which
bounds that pass and each insertion. Beyond that it answers *full*, so an honest owner would roll.

**Tests.** `test_one_release_cannot_hold_a_nodes_thread_for_many_seconds`.

**The cost.** None for honest clients, whose extents end far sooner (reasoned).
