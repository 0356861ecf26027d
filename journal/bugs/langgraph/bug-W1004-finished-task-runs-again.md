# W1004: a finished task or subgraph ran again after an answer

**How it showed.** Coroutines under `gather` each called a `@task` that charged a customer, with a fresh request id. Then the node asked a
question. After the answer each charge was made again, with no error. A subgraph under `wait_for` with the time in its input sent its mail
twice, and if it asked a question itself, every answer was refused. PostgresSaver and 0.3.0 were right. Measured in 3 of 3 runs each, by a model.

**The cause.** [The fix of W911](bug-W911-W914-questions-side-by-side.md) knew a call in a node's own coroutine by its input, and not by its order.
An input that differed in the next run made it a new call.

**The fix.** The saver no longer names calls at all: see [the thin saver](../../decisions/langgraph/thin-saver.md).

**Tests.** `test_tasks_under_gather_charge_once`, `test_a_subgraph_with_a_time_limit_*` and `test_a_question_with_the_time_in_it_*`, which also run
with PostgresSaver. `test_public_interface.py` keeps the kind out.

**The cost.** LangGraph's own faults are back, as that entry lists.
