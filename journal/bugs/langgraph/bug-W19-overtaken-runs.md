# W19: a run that named a checkpoint could roll its thread back

**How it showed.** A run was given the latest checkpoint's config, and was then overtaken. It stored its checkpoints all the same,
so another worker's turns vanished, or steps ran twice. Found by the outside review of `0f9f5e8`.

**The cause.** The saver took any named checkpoint for a wish to go back, and exempted the run's forks and subgraphs from its
checks. It had to guess, because it could not tell one run from another.

**The fix.** A run now has an identity, which its first read leaves in its config (`langgraph/_runs.py`). It may write only while
nobody else has stored a checkpoint or a task's writes since that read. The test and the write are atomic, as before, because both
are made as the session's owner. Each record names its run, so a run recognises its own write after that ended in doubt. A task's
writes that arrive after their own run's next checkpoint change nothing, and fence nobody.

The trial that came with the review removed the exemptions one by one. That left [W20](bug-W20-later-answers.md) and
[W21](bug-W21-losers-writes.md) needing rules of their own, so one rule for all was chosen.

**Tests.** `test_an_overtaken_retry_does_not_undo_the_turns_of_another_worker` and its two neighbours, and
`test_a_stalled_run_adds_nothing_to_a_subgraph`. The twins are `test_any_worker_may_go_back_on_purpose` and
`test_a_lone_run_is_not_fenced_by_its_own_calls_of_a_subgraph`.

**The cost.** Of two runs in one step, the first to store anything now wins, where both could go on before. Records have two more
fields in their header, which an older saver ignores. The rule relies on how LangGraph 1.3 passes its config around. If that
changes, the earlier checks still apply, and the tests fail.

**What further testing found.** The first fix fenced a lone worker that answered an interrupt as soon as its stream showed it,
because LangGraph stores the interrupt afterwards. A write that only asks now fences nobody, and is dropped if the answer has
begun. Test: `test_a_lone_worker_may_answer_an_interrupt_when_it_sees_it`. [H32](bug-H32-early-answer.md) was the rest.
