# W1960: a read-only token opened a parent that had been deleted

**How it showed.** In one of 600 seeds with forks and losses, an `open` showed the blocks of a forkable session two seconds after its deletion, although a namesake existed.

**The cause.** Such a reader cannot finish a deletion, so it has a node read the mark (R24). Both had a stale manifest. The node learned of the retirement as it sealed a roll, and nodes go on with
retired sessions, since they repair them (F4). So it answered with the mark of *nobody*, which the reader took for the end of the log.

**The fix.** A node that ends at a retired manifest looks the session up again, linearizably. That says *not found*, and whether it has expired.

**Test.** `ForksAndTokens.AReadOnlyOneFindsNoDeletedParentThroughAnOldCopyOfEtcd`.
