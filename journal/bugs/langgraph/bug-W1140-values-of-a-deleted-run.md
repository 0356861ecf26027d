# W1140: `delete_for_runs` kept a deleted run's values

**How it showed.** A later run's `DeltaChannel` was rebuilt from the deleted run's checkpoints. Those left the history, but kept all their
bytes: the values of every other channel, the input and the metadata. An export had them, and so did `get_tuple` of a child's `parent_config`.
Found by a model's audit of the documents, which said so.

PostgresSaver 3.3.1 has no `delete_for_runs`. Its `prune` keeps such ancestors whole, but it does not say that they are gone.

**The cause.** [The fix of L614](bug-L614-deleted-ancestors.md) spared whole records.

**The fix.** An erasure spares only the large values that are a channel's snapshot. `delete_for_runs` then overwrites every other value in the
spared records with zeros, and its type with dashes (`_spared.py`). A read that would need such a value raises `NotFound`. The channel's own
writes stay, since they are a part of the latest state.

| Option | Verdict (reasoned) |
|---|---|
| Store a snapshot, and erase the ancestors | The saver does not have the channel's reducer |
| Append trimmed copies | A record's place says which branch it belongs to, and the swap would need a new kind of commit |
| Overwrite with shorter records | Not atomic for a record of several blocks, and other workers' views have its old size |

**Tests.** `test_a_deleted_run_keeps_only_what_rebuilds_a_delta_channel`, and `test_deleting_its_older_runs_leaves_its_latest_state` for older threads.

**The cost.** The call reads the spared records, and needs room to overwrite a block. The zeros keep their room until the channel's next snapshot and a `prune`.
