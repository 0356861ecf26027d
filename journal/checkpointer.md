# The LangGraph checkpointer keeps its index in block names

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
read-only handle. Always resuming after `Fenced` would let a stalled worker put its stale checkpoint on top of
a finished run. Never doing so would break workers that take turns. So a fenced worker takes the thread back if
it has read it since, as every run does first, or if it builds on the checkpoint that was written last.
