# H3042: an interrupted `ChunkStore.save` can hang (open)

An independent test of the clients, by a model, found it on `39d4699b`.

**How it showed.** A program interrupted saves with a signal whose handler raises. It hung for good in 3 runs of 3, twice within 524 interruptions, and in 1 of 3 with a first form of [the cure for W3009](bug-W3009-chunks-under-other-keys.md). The other half of this bug, a store that stayed off after a lack of threads, is fixed.

**Cause.** Not traced. The stacks suggest that Python's futures keep a lock when they are interrupted.

**Proposed cure (untried).** Wait on something that an exception cannot leave locked.

**Test.** There is none yet, and it has not been tried on 0.4.0.
