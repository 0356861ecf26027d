# W615: a write was applied twice

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** With the defaults and one worker, a write to an accumulating `Topic` beside an interrupt was applied twice. So were changes in
place to a list, and to a `DeltaChannel`'s snapshot. Found by an independent test of the real programs, by a model.

**The cause.** LangGraph queues a save with the run's own objects. [W504's fix](bug-W1-values-of-the-next-step.md) gave shallow copies to two kinds
of channel, and left the others, everything nested, and all writes. The saver serialised those only after round trips. The random graphs missed
it because their fixture copied the values for our saver as well as for the reference.

**The fix.** Every value is serialised where LangGraph queues the save (`_fixed_values.py`, `_loop.py`), and in a direct call before its first wait.
The other options were weighed by reasoning:

| Option | Verdict |
|---|---|
| Shallow copies for more channels | It misses nested values, users' own channels, and writes |
| Serialise at the start of `put`, as LangGraph's savers do | A `put` starts only after the one before it, and with `durability="exit"` it races with the last `apply_writes` |
| Deep copies | They fail for some values that a serialiser takes, and the work is done twice |
| Put the bytes in the checkpoint | Wrappers and subclasses would no longer see the values |

**Tests.** `test_values_at_hand_over.py`, and the wide stories of `test_random_graphs.py`, whose copies are now only for the reference.

**The cost.** A step waits for its serialising, which in an async graph is on the event loop. A run's first checkpoint serialises its unchanged
values too, and the run keeps one serialised copy of its state. A turn of three steps with 300 messages took 70, 82 and 85 ms before, and 72, 94
and 74 ms after. Those are medians of 30, measured in turn on a busy machine, together with the fixes of W616 to W620.
