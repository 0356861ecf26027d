# H1021: each of SGLang's ranks stored a hybrid model's MLA cache, and hashed all the weights

**How it showed.** A model measured both with eight ranks' backends and no engine. Beside a Mamba pool they stored eight copies of the MLA
cache, which is 12 bytes in the cluster for each byte. And they read the model's files eight times more, which for 700 GB is 5.6 TB at
each start (reasoned). The guides said once of both.

**The cause.** A rank had one fingerprint for all its pools, and that had the rank in it as soon as one pool differed by rank. Each rank is a
process of its own, and knew nothing of the others' digests.

**The fix.** Each pool has its fingerprint. The replicated ones take that of rank 0, and the Mamba state keeps the rank's own. SGLang then
has rank 0 save the first kind, and every rank the second. So no stored page goes cold. With any other pool that differs by rank, SGLang would
leave that to rank 0 too, so there every rank still stores everything. So it does after an update of the weights, which gives each its own keys.

The first rank to hash a path leaves a note in a folder that only its user can write, and its siblings wait for that under a lock. A note counts
only for the same inodes in the same boot, and only if it was taken after the reader's process began. So it is a digest that the reader might
have taken itself, and [the check for changes during a start](bug-W613-weights-changed-during-a-start.md) covers it. Without a usable folder each
rank hashes alone. The same eight backends now store one copy, and read the files once (measured).

**The options that lost,** all reasoned:

- Keeping digests from one start to the next. It would save the last read too, but would trust times of change that some network file systems do not keep.
- Broadcasting rank 0's digests. Ranks on other machines have other files, and a collective call from a backend can hang the engine.
- One lock for the machine. A paused engine would hold up the start of every other.

**The cost.** A hybrid model's server that is in doubt of its files finds no pages of its own any more, as one with only MLA never did: each of its ranks
has a random fingerprint, and only rank 0 saves.

**Tests.** `test_each_rank_of_a_hybrid_model_gets_the_shared_pages_and_its_own_state`, with an ordinary pool in place of Mamba's, and
`test_digest_notes.py`. An older test demanded the eight copies beside a Mamba pool. It now demands them beside a pool that only rank 0 would save.
