# W963, W964 and H965: what the fix of W911 missed or broke

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**Found by** an independent attempt to break [that fix](bug-W911-W914-questions-side-by-side.md), by a model, on a real cluster.

| Bug | How it showed | Cause | State |
|---|---|---|---|
| H965 | A task that a node's own thread or coroutine called ran again at each resume, if it was given a config, a runtime, a client, or a message with a document in it. One that was given a dictionary which others filled raised `RuntimeError`. Two whose inputs held a lock swapped results | The fix named inputs as it names questions: by every part, by pickling, and else by the class alone | Fixed |
| W963 | A retry showed "draft 2", and the answer approved "draft 1". In a step that 0.3.0 began, a later call got a retry's result | Each run begins at the first try, and nothing records which try asked | Open |
| W964 | Two tools each called a subgraph that remembers. After an update of the parent they swapped results | The claims stay with the old task, whereas those subgraphs go on | Open |

**The fix of H965.** `_inputs.py` names an input by its lasting parts. It leaves out configs, runtimes and runnables, and the classes of models inside models. A handle counts by its class and its strings. Containers are copied first.

**The cost.** Inputs that differ only in what is left out count as equal, and go by arrival as with 0.3.0 ([W898](bug-W898-equal-questions-of-unnamed-strands.md)). An input that other strands change still makes its callee start again.

**What remains.** No fix of W963 or W964 has been tried, for lack of time. W963 needs the try that asked in the task's record. W964 needs the claims of subgraphs that remember to pass through an update.

**Tests.** The last four of `test_callees_of_one_task.py`, two of them expected failures. The `RuntimeError` needs a race, and has no test.
