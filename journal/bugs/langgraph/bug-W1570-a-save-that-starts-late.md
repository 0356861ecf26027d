# W1570: an early answer goes to the previous question if a save starts late (LangGraph's own)

An independent test, by a model, delayed each job of LangGraph's thread pools by up to 30 ms. Four of 1,226 tests failed. In one, a node asked a, b and c, and the chat ended with a=B. Without delays it did not show
in 320 chats at a load of 70. PostgresSaver never waits, so it has this fault always, but our guide promised more.

**The cause.** A run waits for the saves that the last one has queued. It cannot see that queue, and takes a lull of 3 ms for its end.

A later independent test showed it with no delay, load or fault. With `max_concurrency=2`, three tools of 0.5 s beside the asking node hold the pool that also runs the saves. Then "a" got "B" every time, with InMemorySaver too.

**What was mended.** A run that begins at a question now owes the next save of each task that waited. That covers a task's later questions, if the run has read a stored one. It caused [H4049](bug-H4049-wait-for-a-task-that-was-passed.md).

**What is left.** The question of a later task or of a subgraph, and a first question, are still found only by the lull.

| Tried or weighed | Result |
|---|---|
| A run that follows its own caller's also owes its first save | 11 of 42 cases still failed under those delays, five with a wrong answer. Not kept |
| A run owes until it has stored a question | The saver is not told when a run ends, so every run that ends without one would cost the next 2 s (reasoned) |
| A lull of 2 s, which could be kept to runs with `max_concurrency` | Right in 2 of 2 cases with tools of 0.5 s, and wrong in 2 of 2 with tools of 3 s. It also delays every turn after a finished run. Not kept |
| The saver takes `max_concurrency` out of the run's config | The nodes would lose their limit, since they share that pool (reasoned) |
| The saver finds out from the checkpoint whether tasks are due | It does not know the graph, and a run that stops at a breakpoint looks the same. Any wait has a bound, and a save can be later (reasoned) |

**Why no saver can mend it.** Take two stories. In one, a stream has shown "b", and LangGraph's thread has yet to hand that over. In the other, the worker repeats an answer to "a" whose run has failed before
it stored anything. The saver gets the same calls in both, and sees no run's input. The answer belongs to "b" in one and to "a" in the other. With the saves held back, InMemorySaver, SqliteSaver and PostgresSaver give "a" the
answer to "b" just as ours does (`test_every_saver_gives_an_early_answer_to_the_first_question`). So the known issues list it as LangGraph's own.

Answers that `reply` has made name their question, and are safe. The guide now says so.

`test_the_next_run_waits_for_a_later_tasks_question` and `test_the_next_run_waits_for_a_question_that_is_queued_behind_tools` are expected to fail.
