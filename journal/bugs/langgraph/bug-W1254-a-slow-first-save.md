# W1254: a write was applied twice where PostgresSaver was right

**How it showed.** With the default durability, an accumulating `Topic` or `operator.iadd` beside a question had a write twice after the answer.
That is LangGraph's race, but [the thin saver](../../decisions/langgraph/thin-saver.md) lost it with slower nodes than PostgresSaver did. Found by a
model's independent test, before that saver's release.

**The cause.** A run's first save created or resumed the session. Later checkpoints queued behind it, with their channels' live lists in them.

**The fix.** Those channels give shallow copies (`_channels.py`), which closes the race for them. For other changes in place, the run's first
read now takes the session, while the graph waits. Wrong results with that step alone, measured on a loaded machine with nine nodes and a new thread each time:

| Nodes take | PostgresSaver | Before | PostgresSaver, beside the fix | After |
|---|--:|--:|--:|--:|
| 2 ms | | | 41/60 | 14/60 |
| 5 ms | 11/60 | 54/60 | 17/60 | 1/60 |
| 10 ms | 0/40 | 16/40 | 3/60 | 0/60 |
| 20 ms, `iadd` | 0/30 | 4/30 | 0/30 | 0/30 |

**What is left.** The race for values that nodes change in place, for nested parts and for a `DeltaChannel`'s snapshots, as with any saver.

**Tests.** `test_a_topic_gets_a_write_once_if_its_neighbour_asks`, `test_that_of_a_topic_or_a_reducer_*` and `test_no_save_waits_for_its_session_to_be_created_or_resumed`.

**The cost.** A run's first node starts later by one takeover. A first run whose input LangGraph rejects leaves an empty session.
