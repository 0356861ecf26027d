# H618: a nightly prune kept idle threads from expiring

**How it showed.** A thread with a `ttl` of 6 s outlived 36 s of idleness while a job pruned it every 3 s. Found by an independent test of the real programs, by a model.

**The cause.** `prune` resumed each thread before it looked at it, and a resume is a use.

**The fix.** It looks with a read-only handle first, as `delete_for_runs` does. A prune that erases something is still a use, once. Avoiding that
would need a kind of write that the cluster does not count.

**Tests.** `test_a_prune_with_nothing_to_erase_does_not_take_the_thread_over`.

**The cost.** A prune that has work opens the thread twice. That was not measured.
