# H4006: a cache of sessions with snapshots says *full*, and evicts all of them (open)

[An independent test of the core](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** A cache that holds 23 sessions was offered 70 evictable ones, each with a snapshot that nobody forked. Each time that it filled, four writes in a row were *full*, and it fell from 23 sessions to none (2 runs). Without snapshots, it refused nothing and kept 21 to 23.

**Cause.** Evicting such a session only retires it, and its room comes back seconds later. `idle_sessions.cc` forgets a retired session, so its bytes do not count as coming, and each round evicts as much again.

**Proposed cure (untried).** Count a retired session as deleted for a bounded time, and remove its manifest at once if no fork refers to it.

**Test.** `test_a_cache_goes_on_accepting_writes`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
