# W23: `update_state` rolled back another worker's steps

**How it showed.** With two plain workers, `bulk_update_state` lost 163 of 845 acknowledged updates in 15 s. An update as
`__input__` or `__copy__` also erased turns that had overtaken it. Found by independent testing of the clients, on `0f9f5e8`.

**The cause.** An update reads the parent of each later step by its id, which looked like a wish to go back. The other two kinds
were exempt from the checks.

**The fix.** A call of `update_state` now counts as a run under [the rule for runs](bug-W19-overtaken-runs.md). LangGraph marks
its config in no way, so the saver knows it by its stack frame. A mark in the config that `put` returns was considered and lost:
it cannot tell an update's next step from a user who goes back to that config on purpose.

**Tests.** `tests/processes/checkpointer/test_overtaken_updates.py`, which also has two updates at once on a DeltaChannel, and the twin
that goes back on purpose.

**The cost.** Each call of the saver walks its stack. The saver depends on the names of two functions of LangGraph, and the tests
fail if those change.
