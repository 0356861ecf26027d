# H916: a node that had exited still held its arena

**Found by** a test of `up` that failed in 2 of 40 runs side by side.

**How it showed.** A node that was started right after its predecessor had been killed said that the arena "is in use by another process", and exited.

**Cause.** The lock was on the descriptor that the node maps, and a mapping keeps that open. Whoever reads a process's `cmdline` or `smaps` in /proc, as `ps` and
monitors do, holds its mappings meanwhile, even past its exit. The other tests' `shardkeep` commands were such readers.

**A wrong guess.** The test was thought not to wait for all threads to exit. It did.

**Fix.** The lock has a descriptor of its own, which nothing maps. The kernel closes it after the last thread has left the memory. The locks of a node's folder and
disk were never mapped.

**Test.** `test_an_arena_is_free_once_its_node_has_exited_although_a_monitor_reads_its_memory` failed in 3 of 3 runs without the fix.

**It came back in a test of the upgrade,** because 0.3.0 still has it. `test_a_session_that_was_left_halfway_is_recovered_whole` kills a node of 0.3.0, and starts
the new release a few milliseconds later. That was refused in about 1 of 7 tries with 16 copies side by side, always with this message, and never got ready. The wrong guess
was a fault in readiness. At first only that test waited for the lock, although a clean stop has the same race. Now every stop of 0.2.0 or 0.3.0 in those tests does.
`test_these_tests_start_no_node_before_its_arena_is_free` keeps the lock alive on purpose, and fails in both its cases without that wait. An operator installs a package in between, and systemd starts a refused node again.
