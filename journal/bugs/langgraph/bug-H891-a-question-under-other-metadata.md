# H891: a bare answer raised `KeyError` inside a tool with metadata of its own

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A node called a tool with its own `metadata`, and the tool called `interrupt`. Every bare answer raised `KeyError` there. Found by an independent test of the real programs, by a model. No release had it.

**The cause.** [W736's fix](bug-W736-questions-with-new-ids.md) read the task's path from the innermost config's metadata, which a caller may replace.

**The fix.** The path now comes from the task itself, as a part of [W889's fix](bug-W889-questions-side-by-side-in-one-task.md). It costs nothing.

**Tests.** `test_a_lone_question_may_be_worded_anew`, in its case "metadata".
