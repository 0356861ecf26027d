# The LangGraph checkpointer keeps its index in block names

**The index lives in the names of blocks, so it costs no read and outlives a lost block.** Everything is written
critical, and demoted once no checkpoint needs it.

LangGraph wants a small database for each thread, and a session is a list of blocks of which three racks may take any bulk one. The
options on this page were weighed by reasoning, unless they have figures.

- In one block that is rewritten at each step: the cost of a step grows with the history.
- In a chain from the newest checkpoint backwards: one lost bulk block cuts off all before it.
- **Chosen:** in the names of blocks. They arrive with a resume, so the index costs no read and no write, and it
  outlives the blocks, so a lost checkpoint is reported and not overlooked. A record of many blocks is named
  by its last, which makes it atomic. The price: pruning empties blocks and cannot remove them.

The session's moving window does not serve, because a value written at step 1 may be needed at step 1,000. Where values are stored was
measured on a busy machine, with 300 steps in which three small channels change and one of 1 MiB never does:

| | ms a step | stored |
|---|---|---|
| all inside | 10.3, 16.4, 13.1 | 320 MB |
| all apart | 25.9, 42.6, 23.6 | 5.0 MB |
| **apart above 16 KiB** | 14.0, 9.4, 10.0 | 5.0 MB |

The rest of this page describes the rules of 0.2.0. [One rule](one-rule-for-threads.md) has replaced them.

## A checkpoint is a compare-and-swap on the head

At first a fenced worker could take its thread back if it had read it since, and tests from outside rolled a thread back in three ways.
The guard was the *worker's* handle, and what goes stale is a *run*.

- Remember more in the worker: keep fenced handles, and ignore the reads of subgraphs. That is a rule for each case, and
  leaves two runs in one process.
- Accept only children of the latest checkpoint. That needs no memory, but forbids time travel: new input on an old
  checkpoint looks exactly like a run that stalled before its first write.
- Take the session when a run reads. The saver cannot tell that read from a dashboard's.
- **Chosen:** accept only children of the head, and let the run itself carry the exception. When `get_tuple` returns
  a checkpoint that is not the head, its config names the head, and LangGraph hands that config back with the next write.
  Owning the session now only makes the test and the append atomic, so a fenced worker may always resume and test again.

Runs and updates are now held to [a stricter rule](../../bugs/langgraph/bug-W19-overtaken-runs.md), which closes the gaps that the next paragraph admits.

The head is the checkpoint stored last, since ids come from the workers' clocks. A task's writes and a subgraph's turns are stored in any
order, so they are refused only if their checkpoint has been superseded and another saver wrote the head. That cannot tell two runs on
one saver apart. Knowing a replay by LangGraph's flag wrongly fenced some resumes, so subgraphs are exempt in any run that began at a
named checkpoint; 800 random sequences then gave the same state as LangGraph's own saver. Two writers that retried at once could fence
each other three times in a row, so a write now pauses at random.

## A missing checkpoint may be on its way, pruned or deleted

- Refuse every write whose checkpoint is missing. That fences healthy runs, except with `durability="sync"`.
- Leave an empty session behind a deleted thread. That keeps the rule free of memory, but a deletion would never free
  its key in etcd.
- **Chosen:** a pruned checkpoint leaves its digest in a block's name. For deletions, the saver remembers the last 100,000
  checkpoints that it has met, since one of those cannot be on its way. Memory alone would not do: it would fence a
  healthy run's late writes after a prune.
