# LangGraph

**What holds now.** [The index lives in the names of blocks](../decisions/langgraph/checkpointer.md), so it costs no read. A run [may write
only if its thread is as it read it](../decisions/langgraph/one-rule-for-threads.md), and one record commits an erasure. The saver stores
what it is given, and leaves the scheduling to LangGraph.

**What lost.** Mending LangGraph's routing of answers from inside its scheduler, through stack frames and swapped classes.

**What its bugs have in common.** They are of three kinds: runs that overtook each other, pruning or copying beside a run, and guesses about
which task or question a write belonged to. Each fix of the last kind bred more.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [The LangGraph checkpointer keeps its index in block names](../decisions/langgraph/checkpointer.md)
- [One rule for LangGraph's threads](../decisions/langgraph/one-rule-for-threads.md)
- [The LangGraph saver is only a saver](../decisions/langgraph/thin-saver.md)

## Bugs

- [W1: a checkpoint got values of the step after it](../bugs/langgraph/bug-W1-values-of-the-next-step.md)
- [W9: with `skip_lost_history`, a subgraph silently forgot its state](../bugs/langgraph/bug-W9-skipped-subgraph-state.md)
- [W10: `copy_thread` of a running thread gave a wrong state](../bugs/langgraph/bug-W10-copy-of-a-running-thread.md)
- [W11: `update_state` failed as *unavailable*, and had taken effect](../bugs/langgraph/bug-W11-update-that-happened.md)
- [W12: pruning during a time travel made a thread unreadable](../bugs/langgraph/bug-W12-pruned-while-going-back.md)
- [W19: a run that named a checkpoint could roll its thread back](../bugs/langgraph/bug-W19-overtaken-runs.md)
- [W20: a late run took back later answers to one step's interrupts](../bugs/langgraph/bug-W20-later-answers.md)
- [W21: a DeltaChannel showed the writes of a run that had lost](../bugs/langgraph/bug-W21-losers-writes.md)
- [L23: a latest checkpoint needed bulk blocks after a worker had died](../bugs/langgraph/bug-L23-promotion-after-the-checkpoint.md)
- [W23: `update_state` rolled back another worker's steps](../bugs/langgraph/bug-W23-overtaken-updates.md)
- [W24: going back to a pruned checkpoint emptied the thread](../bugs/langgraph/bug-W24-pruned-checkpoint.md)
- [W25: an overtaken run went on in a subgraph of a subgraph](../bugs/langgraph/bug-W25-nested-subgraphs.md)
- [L26: a thread expired under a run that was shorter than its time to live](../bugs/langgraph/bug-L26-expiry-under-a-run.md)
- [W27: a retry at a named checkpoint erased what a subgraph remembered](../bugs/langgraph/bug-W27-subgraph-state-on-a-retry.md)
- [W28: a copy that was cut short passed for a thread](../bugs/langgraph/bug-W28-unfinished-copy.md)
- [H29: a reader of lost history held up a run](../bugs/langgraph/bug-H29-history-holds-up-a-run.md)
- [H32: an interrupt that was answered at once fenced a lone worker](../bugs/langgraph/bug-H32-early-answer.md)
- [H75: while etcd was away, an async graph's open threads waited behind new ones](../bugs/langgraph/bug-H75-async-calls-wait-for-workers.md)
- [L75: a turn by a graph without a `DeltaChannel` let a prune erase that channel](../bugs/langgraph/bug-L75-channel-of-another-release.md)
- [W75: a deleted run's answer overrode the next one](../bugs/langgraph/bug-W75-deleted-runs-writes.md)
- [H76: a pruned state of a subgraph was *unavailable* for ever](../bugs/langgraph/bug-H76-pruned-subgraph-state.md)
- [W76: a prune beside a run erased writes to a `DeltaChannel`](../bugs/langgraph/bug-W76-prune-beside-a-run.md)
- [W77: an overtaken run returned a question that its thread no longer asked](../bugs/langgraph/bug-W77-overtaken-question.md)
- [W78: `update_state` failed as *fenced*, and had taken effect](../bugs/langgraph/bug-W78-fenced-after-a-doubt.md)
- [W79: `bulk_update_state` failed as *unavailable* with its first steps stored](../bugs/langgraph/bug-W79-outage-between-steps.md)
- [W80: an overtaken run wrote into a subgraph if runs shared a `RunControl`](../bugs/langgraph/bug-W80-shared-run-control.md)
- [L130: adding a `DeltaChannel` made the latest state of a thread unreadable, if its history was lost](../bugs/langgraph/bug-L130-channel-added-after-a-loss.md)
- [W132: a read beside `delete_for_runs` gave a state that had never existed](../bugs/langgraph/bug-W132-read-beside-a-deleted-run.md)
- [W133: `delete_for_runs` failed as *unavailable* with half of the run erased](../bugs/langgraph/bug-W133-half-deleted-run.md)
- [W168: a repeated `delete_for_runs` left writes on the erased checkpoints](../bugs/langgraph/bug-W168-writes-left-by-a-repeated-erasure.md)
- [W169: a run on a deleted thread wrote into the new thread of that name](../bugs/langgraph/bug-W169-new-thread-of-the-same-length.md)
- [L170: a thread expired under a short run if runs shared a `RunControl`](../bugs/langgraph/bug-L170-expiry-with-a-shared-control.md)
- [L171: a failed `copy_thread` deleted another worker's thread](../bugs/langgraph/bug-L171-failed-copy-deletes-a-thread.md)
- [H172: lost history in one thread kept `delete_for_runs` from all later ones](../bugs/langgraph/bug-H172-lost-history-stops-a-deletion.md)
- [W185: a run was not fenced if its thread was copied anew from the same source](../bugs/langgraph/bug-W185-thread-copied-anew.md)
- [An update is hidden by writes that its task id already has (L190)](../bugs/langgraph/bug-L190-hidden-update.md)
- [A wrong call of the saver erased other threads (L191)](../bugs/langgraph/bug-L191-wrong-erasures.md)
- [A run on an erased checkpoint returns a question (W192)](../bugs/langgraph/bug-W192-erased-base.md)
- [A deleted run's answer came back (W193)](../bugs/langgraph/bug-W193-spared-answer.md)
- [L210: leftover writes hid a run's write to a DeltaChannel](../bugs/langgraph/bug-L210-hidden-writes-of-a-run.md)
- [W211: an answer to an old question entered another branch](../bugs/langgraph/bug-W211-answer-in-another-branch.md)
- [W212: a prune fenced a run whose checkpoint was in doubt](../bugs/langgraph/bug-W212-fenced-after-a-prune.md)
- [W213: a prune ended a run while its write was tried again](../bugs/langgraph/bug-W213-prune-during-a-retry.md)
- [W230: a resumed step followed the routes of two tries](../bugs/langgraph/bug-W230-routes-of-two-tries.md)
- [W235: a step followed the routes of a task and of its update](../bugs/langgraph/bug-W235-routes-of-a-task-and-an-update.md)
- [W460: another worker's answer went to an earlier question](../bugs/langgraph/bug-W460-answer-of-another-worker.md)
- [L614: deleting an old run destroyed its thread](../bugs/langgraph/bug-L614-deleted-ancestors.md)
- [L615: the end of an earlier stream brought its ttl back](../bugs/langgraph/bug-L615-ttl-of-an-earlier-stream.md)
- [W615: a write was applied twice](../bugs/langgraph/bug-W615-values-changed-in-place.md)
- [W616: a repeated answer approved a question that nobody had seen](../bugs/langgraph/bug-W616-repeated-answer.md)
- [W617: after an update beside a stream, an answer went to an earlier question](../bugs/langgraph/bug-W617-update-beside-a-stream.md)
- [H618: a nightly prune kept idle threads from expiring](../bugs/langgraph/bug-H618-prune-as-a-use.md)
- [W618: after a value that could not be serialised, an answer went to an earlier question](../bugs/langgraph/bug-W618-unserialisable-value.md)
- [H619: a stream that was still being read was fenced](../bugs/langgraph/bug-H619-stream-taken-for-left.md)
- [W619: the history followed the workers' clocks](../bugs/langgraph/bug-W619-history-by-clocks.md)
- [W620: a new release of LangGraph could turn the checks off](../bugs/langgraph/bug-W620-private-names.md)
- [W730: `invoke(None)` gave the last answer to the next question too](../bugs/langgraph/bug-W730-answer-without-a-write.md)
- [W731: a failed save was forgotten, and an answer approved another draft](../bugs/langgraph/bug-W731-forgotten-failure.md)
- [L732: a run succeeded although a subgraph's checkpoint was not stored](../bugs/langgraph/bug-L732-hidden-failure-of-a-subgraph.md)
- [H733: refused streams kept `prune` from working in a full cluster](../bugs/langgraph/bug-H733-streams-in-a-full-cluster.md)
- [H734: an inherited saver failed once on each thread after a fork](../bugs/langgraph/bug-H734-saver-after-a-fork.md)
- [H735: a run whose only checkpoint was refused left its writes](../bugs/langgraph/bug-H735-writes-of-a-refused-exit.md)
- [W736: a question with a new id got the wrong bare answer, or none](../bugs/langgraph/bug-W736-questions-with-new-ids.md)
- [W737: values were serialised before a subclass had seen them](../bugs/langgraph/bug-W737-serialised-before-a-subclass.md)
- [H738: a stream that was left fenced the next run](../bugs/langgraph/bug-H738-event-stream-that-is-kept.md)
- [H739: a question whose id and value both changed ignored a bare answer](../bugs/langgraph/bug-H739-questions-that-change.md)
- [H886: a prune beside a busy worker ended in doubt](../bugs/langgraph/bug-H886-prune-beside-a-busy-worker.md)
- [H887: an answer that was stored late fenced a later update](../bugs/langgraph/bug-H887-an-answer-that-landed-late.md)
- [W889: questions that one task asked side by side swapped their answers](../bugs/langgraph/bug-W889-questions-side-by-side-in-one-task.md)
- [W890: a retry asked under the id of a later call](../bugs/langgraph/bug-W890-a-retry-under-a-later-id.md)
- [H891: a bare answer raised `KeyError` inside a tool with metadata of its own](../bugs/langgraph/bug-H891-a-question-under-other-metadata.md)
- [W894: an answer went astray after another runnable's events had shown its question](../bugs/langgraph/bug-W894-events-around-invoke.md)
- [W895: the answer to a subgraph went to the node that called it](../bugs/langgraph/bug-W895-an-answered-question-in-a-cancelled-task.md)
- [H896: a wrapper stored another error, and equal answers counted as different](../bugs/langgraph/bug-H896-copies-and-comparisons.md)
- [W898: equal questions of a node's own threads can swap their answers (partly open)](../bugs/langgraph/bug-W898-equal-questions-of-unnamed-strands.md)
- [W911 to W914, W960 and H961: calls side by side swapped answers and results](../bugs/langgraph/bug-W911-W914-questions-side-by-side.md)
- [H962: a `ToolNode` with fallbacks could not run](../bugs/langgraph/bug-H962-a-tool-node-with-fallbacks.md)
- [W963, W964 and H965: what the fix of W911 missed or broke](../bugs/langgraph/bug-W963-H965-what-the-fix-of-W911-missed.md)
- [W1004: a finished task or subgraph ran again after an answer](../bugs/langgraph/bug-W1004-finished-task-runs-again.md)
- [W1140: `delete_for_runs` kept a deleted run's values](../bugs/langgraph/bug-W1140-values-of-a-deleted-run.md)
- [H1252: a run waited 30 s for a checkpoint that never came](../bugs/langgraph/bug-H1252-wait-for-a-checkpoint-that-never-comes.md)
- [W1254: a write was applied twice where PostgresSaver was right](../bugs/langgraph/bug-W1254-a-slow-first-save.md)
- [W1570: an early answer goes to the previous question if a save starts late (LangGraph's own)](../bugs/langgraph/bug-W1570-a-save-that-starts-late.md)
- [H4049: each turn waited 2 s for a save that LangGraph never makes](../bugs/langgraph/bug-H4049-wait-for-a-task-that-was-passed.md)
