# H621: time in vLLM's queue used up `timeout`

**How it showed.** A request whose prefix had been found waited behind a long answer, and then recomputed it all, on a healthy cluster.
Found by an independent test of the real programs, by a model.

**The cause.** One deadline, set at the first lookup, served the search and all loads.

**The fix.** A request has an allowance of `timeout`, which runs only during its search and its loads. It also runs while the engine keeps
asking for a hit that it does not load, since that must end too. A gap between two such questions counts for at most a tenth of `timeout`.

**The options that lost,** both reasoned. With a new `timeout` for each load, a request could be held for several. A deadline from the first
hit fails in the same way if the request is queued after that.

**The cost.** A request whose prefix was found before the cluster fell silent now waits for its load, where its time might have been up.

**Tests.** `test_time_in_the_engines_queue_does_not_count`.
