# L130: adding a `DeltaChannel` made the latest state of a thread unreadable, if its history was lost

**How it showed.** Three racks took some old checkpoints, and the threads went on. A new release of the graph then added a `DeltaChannel`. After its first run,
reads, runs and prunes of those threads raised *lost* for good. Independent testing of the connectors found it, on `69e8d8b`.

**The cause.** Such a channel is rebuilt from a checkpoint's ancestors, back to one that has its whole value. A new channel has none, so the saver went back
to the start of the thread. It knew that it may stop where the channel had no version yet, but did so only at a pruned checkpoint, and not at a lost one.

**The fix.** A read now stops there at a lost checkpoint too. What is kept critical, and kept by a prune, ends at the first ancestor whose graph did not know the channel.
A checkpoint's header names its channels without a value for that. With a header that lacks the list, all ancestors are kept, as before.
The same testing then found a third walk, which a run makes when it goes back. It ends at that ancestor too.
At first a read went on past it, so with mixed releases a prune could take an abandoned write out of the latest state. Further testing found that, and reads now
stop there as well. Unlike LangGraph's own savers, they therefore do not replay a write that was abandoned before a turn of a graph without the channel.

**The option that lost.** Both could always stop at the first ancestor without a version. But LangGraph's own savers also replay abandoned writes from before that, so
the states would differ.

**Tests.** `test_a_delta_channel_may_be_added_to_a_thread_whose_history_is_lost` and `test_a_prune_keeps_the_latest_state`.

**The cost** (reasoned). Each checkpoint's header grows by the names of the graph's triggers. Earlier releases ignore them.
