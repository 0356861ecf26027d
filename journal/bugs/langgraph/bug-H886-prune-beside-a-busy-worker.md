# H886: a prune beside a busy worker ended in doubt

**How it showed.** Beside a worker that streamed one turn after another, 8 of 8 prunes raised `InDoubt`. Nothing was lost. Found by an independent test of the real programs, by a model.

**The cause.** A prune empties its blocks one by one, as the session's owner. The worker took the session back after a few of them, and each of the prune's ten tries found more to erase.

**The fix.** A run that takes a thread over empties the blocks that an erasure has left, 32 at a time. The prune then only has to commit, and returns once it sees them gone. Under the same load 14 of 14 succeeded.

**What lost.** Letting the prune go on for as long as it made progress, also 32 at a time. Three calls took 90 s, and one was still in doubt: the worker's pause in a contest outlasted the prune's patience.

**The cost.** That run waits for those writes. A prune that is overtaken by an idle owner takes 1.2 s to give way, where it took 0.2 s.

**Tests.** `test_a_prune_ends_beside_a_worker_that_keeps_taking_the_thread_back`.
