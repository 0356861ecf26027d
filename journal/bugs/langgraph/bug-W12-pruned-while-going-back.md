# W12: pruning during a time travel made a thread unreadable

**How it showed.** A run went back to an old checkpoint, another worker pruned the thread, and the run then stored a checkpoint
whose DeltaChannel needed the pruned ancestors. Found by the outside review of `0f9f5e8`.

**The cause.** A checkpoint's parent was compared with the head that the run had seen, but nobody checked that its ancestors still
existed.

**The fix.** A checkpoint that does not build on the head is refused as *fenced* if an ancestor that it needs has been pruned. A
run's is also refused if its parent has.

**Tests.** `test_a_thread_stays_readable_if_it_is_pruned_while_a_run_goes_back`.

**The cost.** Such a run fails, and the thread stays as it was. No other attempt was made.
