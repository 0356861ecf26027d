# L75: a turn by a graph without a `DeltaChannel` let a prune erase that channel

**How it showed.** In a rolling deploy, a worker whose graph lacked a new `DeltaChannel` took one turn. A prune then erased the
channel's history, and the new release's next run raised *not found*. Found by independent testing of the connectors, on
`65c1063a`.

**The cause.** The saver took the channels that are rebuilt from ancestors from the checkpoint's metadata, where a graph counts
only its own. LangGraph rebuilds every such channel that has a version and no value.

**The fix.** A checkpoint inherits those channels from its parent, as long as it has a version of them and no value. Taking every
channel without a value was rejected, because most are the graph's triggers, and nothing could ever be pruned.

**Tests.** `test_a_turn_on_a_worker_without_the_channel_does_not_cost_the_thread` and
`test_a_snapshot_outlives_a_turn_on_a_worker_without_the_channel`.

**The cost.** If a graph drops a `DeltaChannel` for good, the threads that had written to it keep all checkpoints since its last
snapshot, and keep them critical. The saver cannot know that no worker will ask again.

**What a second look found.** Channels with an ordinary reducer were lost in the same way, by a prune or with three racks. A checkpoint
now carries over each value of its parent that it has left out without a new version, as LangGraph's own savers do in effect.
That needs no ancestors, and covers a `DeltaChannel`'s snapshot too. The cost is that a field which a graph has dropped stays in its old
threads. Test: `test_a_plain_channel_outlives_turns_on_a_worker_without_it`.
