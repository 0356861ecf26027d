# W911 to W914, W960 and H961: calls side by side swapped answers and results

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**Found by** an independent test of the connectors, by a model, on a real cluster with no fault. LangGraph's own saver fails most of these cases too. A model found W960 while fixing W911.

| Bug | How it showed | Cause |
|---|---|---|
| W911 | Two tools asked through a subgraph or a `@task`. With up to 20 ms of jitter, 15 of 20 threads swapped their answers. Now none of 20 does | The callee's namespace, and so its stored input and result, went by the order of arrival. Only the question's id went by its tool |
| W912 | Calls of one tool swapped answers under `gather` | Their names left out injected arguments and the config, so they were numbered as they arrived |
| W913 | A node's own asyncio tasks swapped answers | One counted as the node's own code if the node happened to await it, or if its caller was out of sight |
| W914 | After `update_state` had replaced a `ToolNode`'s only call, a bare answer approved another tool | [A fix of W889](bug-W889-questions-side-by-side-in-one-task.md) counted that call as the node's own code. It is now known by its tool's name |
| W960 | A node was retried and then asked. After the resume its second call got the result of the retry's first | LangGraph's count goes on through a retry, and starts at 0 in the next run |
| H961 | One of several tools changed a nested argument in place, and its answer was refused | The arguments were hashed at the question. They now are before the task runs |

**The fix** is one rule for questions, tasks and subgraphs: order counts only where it is proven. That is in the node's own code, and in a tool call that the task's input asks for. Every other call is known by its contents.
Three guesses are gone: the numbering of equal tools as they arrive, a task that the node happens to await, and a caller that is out of sight. The caller of a `@task` is now looked at when it calls.

The callee's number follows from its call (`_numbers.py`). A task's is a hash. A subgraph keeps LangGraph's count from its first arrival, and the run stores that claim ahead of the subgraph's checkpoints.

| Option for a subgraph's number | Verdict |
|---|---|
| A hash, as for tasks | Built first, as it stores nothing. But LangGraph reads that number: `get_state(subgraphs=True)` looks only at 0, and a subgraph that remembers would have had one memory for each input |
| A claim in the caller's own writes | By reasoning: a worker that dies stores none |
| A claim for every call | By reasoning: one more record for each subgraph of every graph. A plain call's namespace is instead protected by its existence |
| The order of arrival for steps that 0.3.0 began | It would repeat nothing, but is the bug itself |

**A wrong guess.** That a tool's `ToolNode` can always be seen from it. When the event loop closes, a blocking tool runs on without its coroutine. It then had another name than in the next run, and its subgraph ran twice. Now its call's id and arguments lead to the same name.

**The cost.**

- One more small record for each subgraph that is called beside another strand, or in a retry, in each run. Each task hashes the tool calls in its input.
- On a thread or coroutine of the user's, a callee whose input differs in each run starts again each time, and its answers are refused. One such call cannot be told from two of which only one has arrived. The ids of messages do not count.
- If 0.3.0 left a step unfinished, the tasks and subgraphs that it had called side by side run again, completed steps included.
- A tool under `gather`, or under a `ToolNode` whose calls are not in the node's input, must ask in the same words in each run.
- Importing the package wraps two functions of LangGraph. The wheel now also bounds langchain-core and langgraph-prebuilt, whose frames it reads.

**What remains** is [W898](bug-W898-equal-questions-of-unnamed-strands.md): some calls with equal contents, on strands without an order.

**Tests.** `test_callees_of_one_task.py`, of which all but the last two fail without the fix, and several of `test_questions_of_one_task.py`.
