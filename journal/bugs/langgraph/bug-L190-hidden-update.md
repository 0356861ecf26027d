# An update is hidden by writes that its task id already has (L190)

**How it showed.** LangGraph's `update_state` of a `DeltaChannel` is lost if an unfinished update, or the same node, left writes to another channel on that checkpoint.
An independent test of the clients found it on real processes.

**Cause.** All updates on a checkpoint share a task id, and `Stored._load_writes` lets the first record count for each task and position.
So the writes of an update that died or was overtaken hide the next one's. So do those of a finished node, as in `InMemorySaver`.

**Fix.** An update's record on the head is marked `adds`. If its task has writes of another run, it adds the channels that those lack.
LangGraph stores the whole value of the others. The head has no child whose state could change.
The mark is a new field, which an older client ignores, so that one still misses the update.
This fix did not cover `Command(update=...)` with `durability="exit"`, which shares the cause and was fixed as [L210](bug-L210-hidden-writes-of-a-run.md).

**Test.** `test_an_update_is_not_hidden_by_earlier_writes` fails without the fix.
