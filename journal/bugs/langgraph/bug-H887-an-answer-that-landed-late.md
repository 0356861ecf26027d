# H887: an answer that was stored late fenced a later update

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** The program that first showed [W617](bug-W617-update-beside-a-stream.md) sometimes hung under load. A model traced it: in 6 of 30 runs its `update_state` raised `Fenced`, and its node waited for that update for ever.

**The cause.** LangGraph stores a bare answer in the background, while the node already runs. An update that began after the node could read the thread before that record landed.

**The fix.** A run waits up to 2 s for its bare answer to be stored before it starts its nodes. No update of 30 was then fenced. By reasoning, making that record inert lost: of two workers that are given answers at once,
the first should fence the other as early as it can.

**The cost.** One append's time at the start of each such run.

**Tests.** `test_an_answer_is_stored_before_its_node_starts`.
