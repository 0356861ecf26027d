# W20: a late run took back later answers to one step's interrupts

**How it showed.** A stalled run stored its task's writes after another worker had answered three more questions of the same step,
and the thread asked them again. Found by the outside review of `0f9f5e8`.

**The cause.** Answers within a step make no checkpoint, so the latest checkpoint had not changed, and nothing looked overtaken.

**The fix.** [The rule for runs](bug-W19-overtaken-runs.md) counts a task's writes as well as checkpoints.

**Tests.** `test_an_overtaken_run_does_not_take_back_later_answers`.

**The cost.** It is that of the rule. No other attempt was made.
