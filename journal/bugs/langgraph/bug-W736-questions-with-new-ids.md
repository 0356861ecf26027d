# W736: a question with a new id got the wrong bare answer, or none

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** After [W616's fix](bug-W616-repeated-answer.md), a bare answer still went to an unseen question: in a subgraph or another `Send` after an
update, and in a subgraph without checkpoints. It was also ignored where it should have been taken: in a retried subgraph, at three kinds of
breakpoint, and after an update that a prune or an error followed. Found by an independent attempt to break that fix, by a model.

**The cause.** The fix had three guesses for questions whose ids change, each from evidence that happened to be there: the top node's name, whether a
subgraph was stored, and the answering call's breakpoints.

**The fix.** The facts are now stored. A question's record has its site: the nodes that lead to it, and its number in its task. Under a new id it must have the
same site, and the same value unless an update may have edited that. A run that stops at a breakpoint stores an empty write. An update's checkpoint names
the writes that waited, which so stay critical and outlast a prune. Going by the value alone lost, by reasoning: an edited draft changes it, and two
questions may share it. At first an update named the writes that it had read. The random chats showed that a question can be stored after that, so it
now looks when it stores. If the waiting question will not be the first to come again, the answer is refused before anything runs.

A second attempt to break it found four more holes. A breakpoint took the answer to a question beside it, so it now counts only if its run asked nothing.
A sibling's result made a dead run look as if it had not taken its answer, so now only an error counts.
A `Send` between two subgraphs was overlooked, so a record now says `sent` for any depth. And values were compared as bytes, which encryption changes.

**Tests.** `test_questions_with_new_ids.py`, `test_breakpoint_stays_open.py`, `test_breakpoint_beside_a_question.py`, `test_send_between_subgraphs.py` and `test_encrypted_questions.py`.

**The cost.** One more append at each breakpoint, and the fields `sites` and `asked`, which older releases ignore. A thread that an older release left at a
breakpoint, or updated so that its question reads otherwise, ignores one bare answer and asks.
