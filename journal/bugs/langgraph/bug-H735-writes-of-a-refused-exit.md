# H735: a run whose only checkpoint was refused left its writes

**How it showed.** With `durability="exit"`, a checkpoint was refused as full. The run's writes to a `DeltaChannel` stayed, and `prune` kept them. Found by an independent test of the real programs, by a model.

**The cause.** After a refusal the saver freed the writes on the refused checkpoint. In this mode LangGraph stores them on its parent.

**The fix.** For such a run, its writes on the parent are freed too. In the other modes those are finished tasks, which must stay.

**Tests.** `test_a_run_whose_only_checkpoint_is_refused_leaves_no_writes`.

**The cost.** None.
