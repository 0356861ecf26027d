# H76: a pruned state of a subgraph was *unavailable* for ever

**How it showed.** A retry at a named checkpoint after a prune raised *unavailable*, which says to try again, in place of the
documented *not found*. Found by independent testing of the connectors, on `65c1063a`.

**The cause.** The saver took the error for a prune that ran during its read, and gave up after three tries.

**The fix.** That verdict has a class of its own, a kind of `NotFound`, which is passed on.

**Tests.** `test_a_pruned_state_of_a_subgraph_is_not_found`.

**The cost.** None.
