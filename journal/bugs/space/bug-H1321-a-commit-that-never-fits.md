# H1321: a commit that can never fit timed out, in place of *full*

**[It is fixed](../log/bug-H1321-a-write-that-can-never-fit.md).** What follows is the first note of it.

The simulator showed it in one seed of 2,000, on a trial build. A commit with a block of 16 MiB, on nodes of 64 KiB among evictable sessions, was told *full* again
and again, rolled, and ended at its deadline of 10 s. Nothing was lost.

**Suspected cause** (reasoned, not traced). Since H1256, a large commit waits for evictions before it rolls (`Writer::awaits_eviction`).

It has no scenario yet. Any change that shifts the seeds may make the campaign meet it again.
