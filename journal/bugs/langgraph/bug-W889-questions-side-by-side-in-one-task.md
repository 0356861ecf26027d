# W889: questions that one task asked side by side swapped their answers

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** `ToolNode` ran two tools that both call `interrupt`, and showed the first one's question. The answer, bare or named, went to whichever called first in the next run.
Found by an independent test of the real programs, by a model.

**The cause.** LangGraph knows a call by how many its task has made before. It gave both questions one id, and replayed stored answers by the order of the calls. [W890](bug-W890-a-retry-under-a-later-id.md) has the same cause.

**The fix** is one rule: an id says which question it is, and every answer, new or stored, goes by id. The saver gives each task a scratchpad of its own (`_calls.py`). That counts calls for each try and each
strand: the node's own code, or one tool call, which is named by its tool and arguments. Where the counts agree with LangGraph's, so does the id. A thread or coroutine of the user's has no name, so there
the value takes the count's place. A task's record lists the id of each answer. A question that 0.3.0 stored keeps its id for the call that asks the same value.

This replaced three special cases: the notes of retried tasks, those of twin calls, and a dictionary that looked at LangGraph's stack to match ids exactly.

| Option, by reasoning | Verdict |
|---|---|
| Always demand an equal value | Simplest, but a question with a time or a model's words in it could never be answered ([H739](bug-H739-questions-that-change.md)) |
| Demand it only once two calls have asked in one run | Under `asyncio.gather` the first question ends the node before the second is asked |
| Demand it wherever the call is not on the node's own stack | `ToolNode` runs even a single tool in another thread |
| Keep LangGraph's ids, and store beside each what it stood for | A repeated answer by id would still approve the next tool |
| Name a tool call by its id | A node that calls the model and then the tools gets new ids in each run |

**Wrong guesses.** That a retry's scratchpad counts its calls of tasks: LangGraph uses the first try's for those. That a named answer may follow its question to any new id: the random graphs showed that a
replayed subgraph must ask again. That a coroutine's `cr_await` leads to all that it awaits: it ends at an async generator.

An independent attempt to break the fix found three more. Two tools that called the same inner tool had one name, so the outermost now counts. Equal calls were numbered as they arrived, and now by their place in
the message. And a blocking function that an async node awaited had no strand, so its question could not be worded anew. The search for callers now crosses from its thread to that coroutine.
It also found that a lone tool of 0.3.0 lost its answers if it reworded its questions, so the only call of a `ToolNode` now counts as the node's own code. And the digest of a value lacked its class.

**The cost.** A question on a strand without a name must have the same value in each run, and two there with equal values cannot be told apart. The question of one of several tools must be shown again after its arguments were
edited, or if 0.3.0 stored it in other words. The ids of both kinds differ from LangGraph's, and hold a hash of that value or those arguments, which an encrypting serialiser does not cover. Records of writes have the new fields `answers` and
`pinned`, which older releases ignore. The saver relies on more of LangGraph's private names, and on the callbacks of asyncio's tasks.

**Tests.** `test_questions_of_one_task.py` and `test_nor_to_another_call_of_interrupt_beside_its_own`. A try that fails early now keeps all its task's answers, so one older test expects its last answer to be taken where it was refused.
