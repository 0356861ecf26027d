# W24: going back to a pruned checkpoint emptied the thread

**How it showed.** `invoke` or `update_state` was given the config of a checkpoint that had been pruned since. It succeeded, and
the thread then had only that call's input. Found by independent testing of the clients, on `0f9f5e8`.

**The cause.** LangGraph starts from nothing if it does not find the checkpoint. The config still said which head its reader had
seen, and that excused the write.

**The fix.** A run's or an update's checkpoint is refused unless its parent is stored. Only `__copy__` is exempt, since it needs
nothing of its parent.

**Tests.** `test_a_run_on_a_pruned_checkpoint_does_not_start_the_thread_from_nothing`.

**The cost.** There is none. No other attempt was made.
