# W27: a retry at a named checkpoint erased what a subgraph remembered

**How it showed.** After a pruning, or after a failure on a worker whose clock was a minute behind, the retry succeeded and its
subgraph started from nothing. Found by independent testing of the clients, on `0f9f5e8`.

**The cause.** LangGraph asks for the subgraph's last checkpoint before the named one, and takes an empty answer for a subgraph
that has never run. The listing compared ids, which come from clocks, and was silent about pruned checkpoints.

**The fix.** That question now has its own answer. Checkpoints of different runs are ordered by their place in the session, and
those of one run by their ids. The place alone lost, by reasoning, because a run may store a subgraph's checkpoint before its
caller's. If the checkpoint that is wanted may have been pruned, the run raises *not found*.

**Tests.** `test_a_retry_after_a_prune_does_not_make_a_subgraph_forget` and
`test_a_retry_does_not_make_a_subgraph_forget_whatever_the_clocks_say`.

**The cost.** After a pruning, such a thread can be retried only without naming a checkpoint.

**What further testing found.** With `durability="exit"` the named checkpoint can be the run's own, which is not stored yet, and
the clocks decided again. Such a checkpoint now follows all others. Test:
`test_a_turn_at_the_latest_checkpoint_does_not_make_a_subgraph_forget`.
