# W911 to W914: questions side by side still swap answers

**Found by** an independent test of the connectors, by a model, on a real cluster with no fault. LangGraph's own saver fails most of these cases too.

| Bug | How it showed | Cause | State |
|---|---|---|---|
| W911 | Two tools asked through a subgraph or a `@task`. With up to 20 ms of jitter, 15 of 20 threads swapped their answers | The callee's namespace, and so its stored input and result, goes by the order of arrival. Only the question's id goes by its tool | Open |
| W912 | Calls of one tool swapped answers under `gather` | Their names leave out injected arguments and the config, so they are numbered as they arrive | Open |
| W913 | A node's own asyncio tasks swapped answers | One counts as the node's own code if the node happens to await it, or if its caller is out of sight | Open |
| W914 | After `update_state` had replaced a `ToolNode`'s only call, a bare answer approved another tool | [A fix of W889](bug-W889-questions-side-by-side-in-one-task.md) counted that call as the node's own code | Fixed |

**The fix of W914.** That call is known by its tool's name. Its arguments may still be edited, and its question worded anew.

**Cost.** If 0.3.0 stored such a question in other words, it must be shown and answered again.

**What remains.** No fix of the other three has been tried. W911 needs a callee's number to follow from its strand, while the namespaces that are stored already still open.
Naming strands from the stack has now failed three times, and should give way to a simpler rule. Also, if one of several tools changes a nested argument in place, its answer is refused. That has no test.

**Tests.** The last four of `test_questions_of_one_task.py`. That of W911 stops at the refusal which comes before the swap.
