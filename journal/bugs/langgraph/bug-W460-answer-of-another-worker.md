# W460: another worker's answer went to an earlier question

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**An answer is taken only if no stream can have shown a later question than the thread has stored.** The code is in
`python/shardkeep/langgraph/_answers.py`.

## The problem

A thread waits at "a". A stream answers that and shows "b" while its saves are still queued. Another process is given the answer to "b",
reads the thread, and gives it to "a". `test_another_workers_early_answer_goes_to_its_question` showed it by stalling the saves.
[We held](../../decisions/langgraph/one-rule-for-threads.md) that no saver could tell, since the cluster had not changed. But LangGraph waits for the run's first read,
so the saver can change the cluster there.

## The design

A stream's first read appends the record `s opens`, under the one rule. Its end appends `s closes`, unless it has asked something that it
failed to store. Both are inert names of empty blocks, so they fence nobody, cost no read and outlast a prune. Another run's checkpoint in
the top graph ends an open stream too, and so does being copied.

While a stream is open, a bare answer needs a waiting question that was first stored after the stream began, or by the stream itself. An
answer with ids needs those to be stored. Otherwise the read waits for 2 s and raises `Unavailable`, before any node has run.

The other options were weighed by reasoning, and not built:

| Option | Verdict |
|---|---|
| Record only runs that begin at a waiting question | The early answer to a turn's first question would be dropped without a word |
| Record `invoke` too | It shows nothing before its saves. It would pay two appends, and a retry after its death would be refused for no reason |
| Let a refusal, a timeout or asking "a" again close the stream | A blind retry of "B" would then go to "a" |
| No record of the end | A node's error or a cancelled request would look like a death, and keep bare answers out |
| Store the answer in the record, and replay it | It cannot cover several steps, and a replay may ask something else |
| Refuse in `put_writes` | The node has acted on the wrong answer by then |
| Patch LangGraph's loop to hold a question back until it is stored | It would need no records. But it changes private objects, which the saver otherwise only watches, for every mode of streaming |

## What no saver can do

Take two histories. In one, a stream opens, shows "b" and dies with nothing stored, and its user answers "b". In the other it dies just
before it shows "b", and its user answers "a" again. If the two values are equal, the cluster and the call are the same in both. Taking the
answer is wrong in the first, so a saver that is not called between the read and the showing must refuse it in the second too. That is why an
id is needed after a stream's death.

Nor can a saver tell a dead stream from a paused one. If bare answers are ever to work again, they must work once another run has stored a
newer question. Whoever still holds the old stream's question then sends the same call as one who answers the new. So a bare answer can go to a
question that was stored later, as in [W77](bug-W77-overtaken-question.md). Likewise the saver knows nothing of a question that a node or a
callback sends out by itself during `invoke`, and parallel questions need ids as LangGraph says.

## Wrong guesses

The way on after a death is `invoke(None)` and an answer by id. We took both for safe. With LangGraph 1.3.6's own `InMemorySaver`, and a node
that asks "a", "b" and "c":

| Calls | Result | Now |
|---|---|---|
| bare "A", then `None` | "b" gets "A" | A run is not given a stored bare answer that a task has taken |
| bare "A", then "B" by id | "c" gets "A" | Nor is a run that brings an answer of its own |
| "A" by id, twice | "b" gets "A" | `Invalid` |

The last check first applied to every checkpoint, and four of the random graphs failed: going back on purpose names old ids. It now applies
only to the head, and only to a task that has itself taken an answer. A test of a killed worker showed that a subgraph can have stored "b"
while the top graph still has "a", so the check reads the subgraphs' heads too.

## The cost

A stream makes two more appends, and a new thread is created before its first node rather than beside it. These are medians in ms for a turn
of one node, measured on four cores of a heavily loaded machine, old and new in turn. There were 20 threads, and 100 turns of each kind with
Zipf's distribution. The two appends were not measured apart.

| | before | after |
|---|---|---|
| `stream`, a new thread | 46.8, 40.5, 39.6 | 50.4, 46.7, 47.9 |
| `stream`, a later turn | 28.2, 23.3, 23.5 | 23.7, 26.9, 28.0 |
| `invoke`, a later turn | 26.5, 22.6, 24.1 | 21.4, 24.3, 23.9 |

If LangGraph rejects a stream's input, it never ends the loop. The stream is then closed only when the collector frees that, and until then
other savers treat it as dead.
