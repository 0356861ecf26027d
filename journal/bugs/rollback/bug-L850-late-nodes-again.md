# L850: `rm --lost` still deleted a session whose nodes had missed `accept-restore`

**Found by** an independent test of the fix of [L848](bug-L848-rm-lost-and-late-nodes.md) on the real programs, by a model.

**How it showed.** Drains had moved a session to nodes that joined after the snapshot, and those were off. It was called *lost*, and `rm --lost` deleted it.

| When | Cause |
|---|---|
| In a second epoch | The nodes had replaced their roster with the snapshot's |
| In the first, if the members that saw the joins had rebooted | One that had been down vouched with its stale roster |
| With the program of 0.3.0 | It does not know the manifest's note that the session may be on late nodes |

**Cause.** The members vouched that no node was missing, which they cannot know. A deleted session and one that has moved to unknown nodes look the same.

**Fix.** The roster is gone. A session that no member has is *lost for now* until the operator gives `--without-newer-nodes`, which is now a step of the procedure. Until then its open extent
stays out of the epoch, so 0.3.0 takes it for a session that awaits its recovery. An independent test, by a model, tried second rollbacks, reboots and 0.3.0's commands on this design.

**Options that lost** (reasoned).

| Option | Why not |
|---|---|
| A better roster, for which every member must have kept its arena | It would be the third version of the same inference, and says nothing after a power cut, which is when etcd is lost |
| Nodes remember the sessions that they freed as deleted | It is a new stored format, which has no bound or else forgets |
| `put --replace` goes on with the snapshot's options | A time to live that was lifted on the late nodes would come back |

**What does not wait.** `rm` and a draft's publication, as by `import --replace`, take effect at once. Both ask for the session to go, whatever it holds. They wait for silent members only
to fence an owner, and the rollback has done that. Late nodes that return keep the old session as one that etcd lacks, and the name stays the new one's.

**Cost.** Sessions that were deleted, replaced, expired or evicted since the snapshot need one more run of the command before they are *lost*. Until then `rm --lost` and `put --replace` fail
on them. A snapshot that was taken in the midst of a replacement needs the flag too. Four fields that no release has stored or sent are reserved.

**Tests.** `test_late_nodes.py`, `LateNodes.AreAwaitedInASecondEpoch` and the two after it. The simulator's procedure and the audit's have the new step.
