# W889: questions that one task asks side by side can swap their answers (open)

**How it shows.** `ToolNode` runs two tools that both call `interrupt`, and shows the first one's question. The answer, bare or named, goes to whichever calls first in the next run.
Found by an independent test of the real programs, by a model.

**The cause.** LangGraph gives both questions one id, and matches a task's answers by the order of its calls.

**The fix.** None yet, and none was built. Only the value tells the two apart, and a question that a model words anew differs in just the same way ([H739](bug-H739-questions-that-change.md)). Where both calls have
asked in one run, the saver could demand an equal value. It could then only refuse, since `interrupt` asserts that answers are taken in order. Answers that a task has stored are replayed by order, without a call to the saver.

**Tests.** `test_nor_to_another_call_of_interrupt_beside_its_own`, an expected failure.
