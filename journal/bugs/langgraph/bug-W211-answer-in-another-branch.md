# W211: an answer to an old question entered another branch

A thread moves past a question, and somebody then answers it with the old checkpoint's config. The node's writes to a
`DeltaChannel` appeared in the checkpoints of the first branch too. If the answering worker died before its checkpoint, the thread's latest
state had them. Independent testing found it by giving each such channel a plain twin. LangGraph's `InMemorySaver` does the same.

**The cause.** LangGraph makes no fork for `Command(resume=...)`, so it stores the writes on the old checkpoint. Each child was rebuilt from
all of its parent's writes, even from those that came after it.

**The fix** rebuilds a child without the writes that another run stored after it (`Origin.builds_on`). `delete_for_runs` spares writes
by the same rule. Direct calls count as one run, so they may still store writes after the child.

**A first attempt** went by the child's own place alone. But `update_state(..., "__copy__")` stores a copy under the original's parent, so a
copy that was made after the answer had it again. A copy now records the place and the run of its original, in the new field `origin`.

**Tests.** `test_an_answer_to_an_old_question_stays_out_of_the_other_branch`, `test_the_answer_stays_out_of_copies_of_the_other_branch` and
`test_the_other_branch_does_not_keep_the_answer_of_a_deleted_run` fail without the fix.
The reference saver of `test_random_graphs.py` had this bug too: in graph 22 it showed a write of turn 10 in a checkpoint of turn 8.
It now notes which writes a checkpoint's parent had when the checkpoint was stored, and that graph fails without the fix.

**Cost** (reasoned). A read makes no more requests, and `delete_for_runs` reads the records of writes once more. An older saver still shows
the answer in both branches, and the copies that it makes have no `origin`.
