# W76: a prune beside a run erased writes to a `DeltaChannel`

**How it showed.** With no fault, 28 of 1,200 subgraph calls beside a `prune` lost their input from a `DeltaChannel` for good. So
did the next step of 10 of 40 threads whose worker had a clock that was a minute behind. Found by independent testing of the
connectors, on `514e66c`.

**The cause.** A task's writes can be stored before their checkpoint. A prune kept those only if their namespace had a checkpoint
already, and if their checkpoint's id was higher than the latest one's, which compares clocks. The same test decided whether they
stayed critical.

**The fix.** Such writes now stay, in any namespace, until another run has stored a checkpoint after them. That fences their run,
so their checkpoint can no longer come. Writes of direct calls, which belong to no run, stay at least until a checkpoint follows
them, and are then judged by their ids as before.

**Tests.** `test_pruning_beside_a_run.py`, which also shows that a dead worker's writes are still pruned.

**The cost.** A checkpoint that is stored while such writes wait reads them once (reasoned).
