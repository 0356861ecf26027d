# L614: deleting an old run destroyed its thread

**How it showed.** After `delete_for_runs` of any older run, a thread with a `DeltaChannel` raised `NotFound` for good. Found by an independent test of the real programs, by a model.

**The cause.** `prune` and `delete_for_runs` each had a rule for what stays. The second spared writes, but not the checkpoints that they are on.
The first kept what the head needs, and listed ancestors that could not be rebuilt themselves, so `get_state_history` could raise.

**The fix.** One function, `_all_but`, keeps the given checkpoints and spares whatever any of them is rebuilt from. A spared checkpoint is neither
listed nor read, and never becomes the head. Only a child's own `parent_config` still leads to it, because a wrapper that inherits LangGraph's
walk would otherwise take the gap for the thread's start.

By reasoning, three options lost. Sparing only for the head leaves the history unreadable. Leaving the ancestors visible brings a deleted run back
when the later ones go. Storing a snapshot in their place needs the graph's reducer, which a saver does not have.

**Tests.** `test_spared_ancestors.py`, and the wide random graphs. `test_a_delta_channel_whose_ancestor_is_gone_is_not_rebuilt_without_it` used this
bug to make its thread, and now erases the records itself.

**The cost.** A deleted run's bytes stay until nothing is rebuilt from them. The format is the same, but 0.3.0 lists spared checkpoints.
A thread that was damaged stays so: its bytes are gone.
