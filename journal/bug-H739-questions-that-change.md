# H739: a question whose id and value both change ignores a bare answer (open)

**How it showed.** A subgraph without checkpoints asked in other words each time, and took no answer. A retried subgraph ignores one. So does a thread that
0.3.0 left at a breakpoint, or at a question that is then edited. Found by an independent attempt to break [W736's fix](bug-W736-questions-with-new-ids.md),
by a model. Release 0.3.0 takes these answers.

**The cause.** Since [W616's fix](bug-W616-repeated-answer.md), the saver hands out a bare answer only if it knows the question again.

**The fix.** None yet. Going by the site alone would confuse two calls of one subgraph in a task. W616's fix stays, since approving an unseen question is worse.

**Tests.** `test_a_question_whose_id_and_value_both_change_takes_its_answer`, an expected failure.
