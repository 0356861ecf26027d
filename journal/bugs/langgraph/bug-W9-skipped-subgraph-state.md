# W9: with `skip_lost_history`, a subgraph silently forgot its state

**How it showed.** After three racks had failed, a retried run went on with an older state of its subgraph, or with none. Found by
the outside review of `0f9f5e8`.

**The cause.** A run that names a checkpoint finds its subgraphs' state by a listing, and the listing skipped what was lost.

**The fix.** That question of a run is no longer answered by a listing, and raises *lost*.

**Tests.** `test_a_subgraph_whose_checkpoint_is_lost_does_not_forget_silently`.

**The cost.** Such a run fails, where it gave a wrong answer. No other attempt was made.
