# H4049: each turn waited 2 s for a save that LangGraph never makes

An independent test of the clients, by a model, answered a chain of questions with `durability="exit"`. Turns took 0.07, 0.02, 2.02, 2.02, 2.02 and 2.02 s. With any durability it was the same if new input came
in place of an answer.

**The cause.** Since the mend of [W1570](bug-W1570-a-save-that-starts-late.md), a run that begins at a question owes a save of each task that waited. But new input drops those tasks, and at "exit" only the last
step's writes are stored. The next run waited for that debt for as long as the collector had not freed the run.

**The fix.** A task's debt ends once the run has stored a checkpoint on top of the task's. That uses `has_gone_past`, which was there. Dropping the debt altogether would be simpler, but gives a node's later
questions wrong answers again (`test_the_next_run_waits_for_a_task_that_has_got_its_answer`).

**What is left.** A run that begins at a question and raises before it runs any task still costs the next one up to 2 s.

**Tests.** `test_no_run_waits_for_a_task_that_the_last_has_passed`. Four of its six cases fail without the fix.
