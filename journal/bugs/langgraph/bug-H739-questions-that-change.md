# H739: a question whose id and value both changed ignored a bare answer

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A subgraph without checkpoints asked in other words each time, and took no answer. A retried subgraph ignored one. So did a thread that
0.3.0 left at a breakpoint, or at a question that was then edited. Found by an independent attempt to break [W736's fix](bug-W736-questions-with-new-ids.md),
by a model. Release 0.3.0 takes these answers.

**The cause.** The saver never knew whether an answer had been taken, or where. It guessed from errors, siblings' results and which run had stored last, and asked for
an equal value to make up for that. Each guess had its own holes, and a wrong one was silent. This was the third round of bugs from [W616's fix](bug-W616-repeated-answer.md).

**The fix** replaces the guesses by one fact and two rules.

- A run stores a *receipt* once a question has taken its answer, ahead of anything that may rest on it. It says where that was. A question without a later receipt waits.
- Under a new id a question is the same if the same nodes lead to it. Comparing the two paths shows which part has started afresh. The value counts only if a receipt shows
  another question at those nodes in that part, or an update may have replaced a `Send` there (`_addressee.py`).
- Wherever LangGraph would have handed out an answer and the saver withholds it, the run raises, unless it is a repeat of the answer on the last receipt. The question that
  such a run stores is marked as refused. Otherwise a caller that retries on `Unavailable` would approve it unseen.

Records of 0.3.0 have neither paths nor stops. A node's own first question is recognised by its id, and a breakpoint by the graph's own.

| Option, by reasoning | Verdict |
|---|---|
| Refuse every bare answer whose question has a new id | Simplest, but editing a draft and approving it is plain use, and a subgraph without checkpoints could never be answered |
| Always refuse before anything runs | Which question comes after an update depends on the user's code. Only the run can tell |
| Raise inside `interrupt` | A task beside it may be the right one, and nodes catch errors |
| Refuse an answer whose step asks nothing | Programs go on from breakpoints and skipped nodes that way with every saver. It is logged |
| Put the answer's value into the receipt | It would bypass a subclass that redacts what is stored ([W737](bug-W737-serialised-before-a-subclass.md)). The task's own record has it, and where that was not stored an answer counts as a repeat |

**What it first got wrong.** An independent attempt to break it found more. Calls of subgraphs that run side by side, as under `ToolNode`, differ only in their count, just as a retry does, and the
wrong one took the answer. So a question now moves to another call only with a retry on record or an equal value, and never if its run asked at the same nodes in two calls. And an answer that its schema
had rejected could not be corrected, because the task's previous answer was taken for it. And a subgraph's question that a stream had shown still counted as waiting after its receipt, or after a replay.
A breakpoint did not reach into a subgraph that remembers. An older hole was that a node's event shows a question before the loop knows it: such a stream now stays open if it is left there.

**The cost.** One more append for each answered run. Programs whose answer was ignored now get an error. Behind a `Send`, an edited question must be shown again before it is answered. So must
a reworded question that 0.3.0 left inside a subgraph, and one behind a breakpoint that was given only to a call of 0.3.0.

**Tests.** `test_reworded_questions.py`, and `tests/cli/upgrade/adapters.py` for the threads of earlier releases. Nine older cases expected an answer to be ignored. They now expect it to be refused twice,
and then the same question.
