# W169: a run on a deleted thread wrote into the new thread of that name

**How it showed.** While a run with `durability="exit"` was in its first node, another worker deleted the thread and took one turn on a new one. The old run's
subgraph then stored its input there. Independent testing found it, on `8134435`.

**The cause.** A run knew a deletion by a shorter session, or by a newer record. The same graph makes the same number of blocks in the same number of turns.

**The fix.** A run also remembers the key of the newest record that it has seen, and is fenced if the thread has never had that. An erased record leaves its
key's digest, so a prune fences no more than before. The oldest record would not do, because copies of one thread share it.

**Tests.** `test_a_run_on_a_deleted_thread_adds_nothing_to_a_new_one_of_the_same_length`.

**The cost.** None.
