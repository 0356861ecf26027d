# W616: a repeated answer approved a question that nobody had seen

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** A node took the answer to "look up the price?" and failed. The caller repeated the answer with its id, and "pay 500?" got it.
Found by an independent test of the real programs, by a model. A bare answer did the same, also across steps and subgraphs. After an
`update_state`, the bare answer to a node's second question went to its first.

**The cause.** LangGraph gives a bare answer to whichever question comes first, and takes the id of a task's first question for all its later ones.
The saver tried to foresee that from the stored questions, and overlooked a try that had stored an answer and an error.

**The fix.** It is now decided where the answer is handed out (`_delivery.py`). An id matches only itself. A bare answer goes only to a question
whose id the thread has stored, or to the same first question of a node that an update has restarted, or past a breakpoint.

| Option, by reasoning | Verdict |
|---|---|
| Refuse the repeat | A retry after an error is plain use, and should lead on to the next question |
| Drop the stored answer, so that the repeat takes its place | It does not cover later steps, and the node has acted on the first answer |
| Turn each bare answer into a named one | LangGraph does not store those, so an answer would no longer fence other runs or outlive its worker |

**Wrong guesses.** That the top graph's questions are all that a sender can have seen: a stream that is left may have shown one that only its subgraph
stored. That any question which a stream had shown would do: a try that fails early stores fewer answers than it had, so an earlier question
comes back. That a task's only stored question is its first: the first may have been answered right after an update. The random chats found the last two.

**Tests.** `test_unseen_questions.py` and `test_random_chats.py`. The reference of `test_random_graphs.py` gave an answer to a later question in
story 0, so it now matches ids exactly too.

**The cost.** A bare answer that comes before any question is ignored, and the question is asked. [W736](bug-W736-questions-with-new-ids.md)
has what this fix got wrong. A record of writes has one more field, `answered`, which older releases ignore.

**Narrow story 2143** differed from the reference before and after this fix, and is no bug. It names an interrupt that has been answered, while the same task waits at its next question. The saver raises the
documented `Invalid` there, and the reference ignores the id. The story now sends its answer again without that id, and agrees in 24 of 24 runs.
