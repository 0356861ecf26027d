# W77: an overtaken run returned a question that its thread no longer asked

**How it showed.** Run A was in its node when run B, on the same saver, took the thread on to an interrupt of its own. A then
returned normally with "pay 5?", and the user's approval went to "pay 5000?". Found by independent testing of the connectors, on
`514e66c`.

**The cause.** The second fix of [W19](bug-W19-overtaken-runs.md) dropped a fenced write that only asks, so that an early answer
would not fence the run that asked. It did so whenever the same saver had stored the latest checkpoint.

**The fix.** The write is now dropped only if another run has stored an answer at this very step, or if the interrupt had been
raised before another run or update began. Otherwise the run is *fenced*. A first attempt had only the first condition, and fenced
7 of 240 runs whose interrupt was followed at once by `update_state`.

A plain `Command(resume=...)` still answers whatever the thread asks by then, as with every saver. An answer that names its
interrupt's id cannot go to another.

**Tests.** `test_an_overtaken_run_that_asks_is_fenced_if_nobody_has_answered`, and its twin
`test_an_update_may_follow_an_interrupt_that_is_shown_but_not_stored`.

**The cost.** None.
