# W898: equal questions of a node's own threads can swap their answers (partly open)

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it shows.** A node starts two threads or coroutines, and both ask "sure?". The answer goes to whichever asks first in the next run. A model found it while fixing [W889](bug-W889-questions-side-by-side-in-one-task.md), of which it is the rest.

**The cause.** Such a strand has no name, so only its question's value tells it from another. The sender cannot tell the two apart either.

**The fix.** Once equal questions have waited side by side, the arguments of the functions that ask them count too, as far as they are plain data. The task's record has those of the first to ask, which keeps its id.
That covers a pool of threads, which waits for all of them. Equal questions beneath tasks or subgraphs with different inputs are told apart by [the fix of W911](bug-W911-W914-questions-side-by-side.md).

**The cost.** Records of writes may have the field `twins`. If the arguments of such equal questions differ in each run, their answers are refused.

**What remains.** Under `gather` the first question ends the node, so the saver may never see the second. Strands whose plain arguments are equal too, and callees with equal names and inputs, also go by arrival.

**The attempt that failed.** Comparing the arguments always made the remaining test pass. But then a lone coroutine that is given a request's number could never be answered, though it follows the guide.
No rule can serve both programs: in each, one strand asks "sure?" with one argument, and in the next run one strand asks it with another.

**Tests.** `test_equal_questions_of_a_nodes_own_threads_keep_their_answers` shows the fix, and `test_a_nodes_own_coroutine_may_get_other_arguments_in_each_run` the failed attempt.
`test_equal_questions_keep_their_answers_if_the_first_has_ended_the_node` is an expected failure.
