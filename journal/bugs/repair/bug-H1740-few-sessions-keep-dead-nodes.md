# H1740: a few sessions kept dead nodes for a quarter of an hour

**How it showed.** On a busy machine the demo did not see its repair end within five minutes, in 3 of 27 runs on four shared cores and in 4 of 14 others. No block was
degraded, but one to five slots of sealed extents still named racks without power. Those extents had no spare slots meanwhile, so a further failure had to wait for etcd.

**Cause.** [Dead nodes that no record needs are replaced late](../../decisions/repair/margin-first.md#what-was-done), which is meant for failures that damage thousands of sessions.
The sign of such a failure was that a damaged session had had to wait. But a single session waits too, if its node serves reads or its machine is busy.
We first suspected that the pace of passes starved repair. It did not: all fragments were rebuilt within 4 s in those runs.

**Fix.** The dead node must also have been in at least 50 sessions. A steward takes it to have been in as many as itself, as it does for the turns at etcd.

**Test.** `SparesFirst.AreFreeAgainAtOnceIfFewSessionsWereDamaged`. The demo's condition and its limit are unchanged.

**The same mistake, once more.** Two damaged sessions in one steward's queue also passed for a crowd, and were rebuilt on spare slots. If their racks then returned, the extra fragments stayed for five to ten minutes.
`Fleet.ASplitInWhichAFewNodes*` showed that once its seed had shifted. A crowd now takes the same 50 sessions.
