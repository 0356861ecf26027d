# The LangGraph checkpointer keeps its index in block names

**The index lives in the names of blocks, so it costs no read and outlives a lost block.** Everything is written
critical, and demoted once no checkpoint needs it.

**The problem.** LangGraph wants a small database for each thread: checkpoints by namespace and id, the writes
of tasks, values that checkpoints share. A session is a list of blocks without transactions. And three racks
may take any bulk block, which must never stop a thread, nor set it back unnoticed.

**Where the index lives** (reasoned).

- In one block that is rewritten at each step: the cost of a step grows with the history.
- In a chain from the newest checkpoint backwards: one lost bulk block cuts off all before it.
- **Chosen:** in the names of blocks. They arrive with a resume, so the index costs no read and no write, and it
  outlives the blocks, so a lost checkpoint is reported and not overlooked. A record of many blocks is named
  by its last, which makes it atomic. The price: pruning empties blocks and cannot remove them.

**What is critical** (reasoned). The session's moving window counts blocks, but a large value written at step 1
may be needed at step 1,000. So everything is written critical, and demoted only after a newer checkpoint has been
acknowledged that does not need it. A crash in between leaves too much critical, which that namespace's next
checkpoint mends. "The latest checkpoint" is not all that is needed: a `DeltaChannel` is rebuilt from
ancestors, and a task's writes can arrive before their checkpoint.

**Values inside the checkpoint, or apart.** Measured with a graph of 300 steps, `durability="sync"`, in which
three small channels change at each step and one of 1 MiB never does; 14 nodes on loopback on a busy machine;
three runs for each setting of `_INLINE_BYTES`. LangGraph's in-memory saver took 1.1 to 1.6 ms a step.

| | ms a step | stored |
|---|---|---|
| all inside | 10.3, 16.4, 13.1 | 320 MB |
| all apart | 25.9, 42.6, 23.6 | 5.0 MB |
| **apart above 16 KiB** | 14.0, 9.4, 10.0 | 5.0 MB |

A value apart costs an append and later a demotion, each a round trip. They are not pipelined yet. A list that
grows is stored whole at each step, as by LangGraph's other savers; `DeltaChannel` is the remedy.

**Taking over** (reasoned). Resuming on a read would let a dashboard fence a running worker, so reads use a
read-only handle. What a writer may do is the subject of the next section.

## A checkpoint is a compare-and-swap on the head

**The problem.** The first design let a fenced worker take its thread back if it had read it since, or built on the
last checkpoint. Tests from outside rolled a thread back in three ways: the stalled worker had not written yet, and so
had never been fenced (the ordinary failover); a subgraph read the thread in mid-run; or its handle had been evicted
from the cache. All three have one cause. The guard was the *worker's* handle, and what goes stale is a *run*.

**The options** (reasoned).

- Remember more in the worker: keep fenced handles, and ignore the reads of subgraphs. That is a rule for each case, and
  leaves two runs in one process.
- Accept only children of the latest checkpoint. That needs no memory, but forbids time travel: new input on an old
  checkpoint looks exactly like a run that stalled before its first write.
- Take the session when a run reads. The saver cannot tell that read from a dashboard's.
- **Chosen:** accept only children of the head, and let the run itself carry the exception. When `get_tuple` returns
  a checkpoint that is not the head, its config names the head, and LangGraph hands that config back with the next write.
  Owning the session now only makes the test and the append atomic, so a fenced worker may always resume and test again.

**What a search for further ways found.** Each has a test in `python/tests/test_langgraph_takeover.py`.

- Runs with `durability="exit"`, two runs on one saver, a read by the stalled worker, and a stalled `update_state` all
  rolled a thread back, and a stalled run brought a deleted thread back. The rule covers them unchanged.
- "Latest" meant the highest id, and ids come from the workers' clocks. The steps of a successor whose clock was behind
  were stored and then ignored. The head is now the checkpoint stored last.
- A stale task could still add writes to an old checkpoint, from which a `DeltaChannel` is rebuilt, or a turn to a
  subgraph that has a memory. These cannot be held to the head, because a healthy run stores them in the background and
  in any order. They are refused if their checkpoint has been superseded and another saver wrote the head.

**What is left.** LangGraph gives a saver no identity of a run, so that last test cannot tell two runs on one saver apart.
The test for checkpoints can. The rule also reads one of LangGraph's private config keys, to know a run from a direct call,
because the conformance suite stores many checkpoints without a parent. Tests fail if it is renamed.

**What failed.** The first form of the rule for subgraphs knew a replay by LangGraph's own flag for it. Random sequences of eight
invocations, resumes, edits and forks, each with a new saver, were then compared with LangGraph's in-memory saver, and some
were wrongly `Fenced`: `Command(resume=...)` on an old checkpoint runs subgraphs under it with neither a fork nor that flag. Subgraphs
are now exempt in any run that was started at a named checkpoint, and 800 such sequences give the same state (measured).

## A missing checkpoint may be on its way, pruned or deleted

The rule above let a write through if it built on a checkpoint that the thread lacked, because a run stores its
checkpoints in the background. After a prune or a deletion, a stale run's checkpoint is missing too, and its subgraph
wrote into the next conversation. The options (reasoned):

- Refuse every write whose checkpoint is missing. That fences healthy runs, except with `durability="sync"`.
- Leave an empty session behind a deleted thread. That keeps the rule free of memory, but a deletion would never free
  its key in etcd.
- **Chosen:** a pruned checkpoint leaves its digest in a block's name. For deletions, the saver remembers the last 100,000
  checkpoints that it has met, since one of those cannot be on its way. Memory alone would not do: it would fence a
  healthy run's late writes after a prune.

**Two writers could fence each other three times in a row**, and the run then failed as *in doubt* although nothing was
wrong with the cluster. The test of a stalled run met that once on a busy machine. Each retried at once, so nothing
broke the tie. A write now pauses at random from its second retry on, and tries for up to ten seconds.
