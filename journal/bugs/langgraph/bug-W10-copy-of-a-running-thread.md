# W10: `copy_thread` of a running thread gave a wrong state

**How it showed.** A copy that overlapped a turn and a pruning had an empty state. After a turn alone, its latest checkpoint was
not critical. Found by the outside review of `0f9f5e8`.

**The cause.** The copy took each block's bytes, name and class as they were when it got there, and so mixed several states.

**The fix.** Names, sizes and classes come from one listing. Only pruning changes a block's bytes, and it empties them, so a size
that differs shows it. The copy is then deleted and begun again, up to three times. A copy that fails is deleted too, or reported
as *in doubt*.

**Tests.** `test_the_copy_of_a_thread_that_runs_and_is_pruned_has_its_state` and
`test_the_latest_checkpoint_of_a_copy_is_critical`.

**The cost.** A thread that is pruned again and again during its copy gives *unavailable*. No other attempt was made.
