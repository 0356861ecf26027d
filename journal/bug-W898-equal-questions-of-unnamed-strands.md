# W898: equal questions of a node's own threads can swap their answers (open)

**How it shows.** A node starts two threads or coroutines, and both ask "sure?". The answer goes to whichever asks first in the next run. A model found it while fixing [W889](bug-W889-questions-side-by-side-in-one-task.md), of which it is the rest.

**The cause.** Such a strand has no name, so only its question's value tells it from another. The sender cannot tell the two apart either.

**The fix.** None yet, and none was built. The arguments of the strand's outermost function could name it, but by reasoning they may be rebound or differ in each run, and then no answer would ever be taken.

**Tests.** `test_equal_questions_of_a_nodes_own_threads_keep_their_answers`, an expected failure.
