# W611: behind a slow link, LMCache's adapter stored another prompt's bytes

**How it showed.** With the defaults and a slow link, another machine answered 22 of 222 prompts wrongly. Found by an independent test of
the real programs, by a model.

**The cause.** LMCache's lock on a task's memory times out, after 300 s for a store and 600 s for a load. It then gives the memory to other
chunks. The adapter's queue had no limit, so a store could begin after that. A late load overwrote another chunk in the same way, and
LMCache's forced clear did both at once, with no backlog.

**The fix.** Every transfer goes through a buffer of the adapter's own. A store uses its copy only if, after the copying, the object is
still valid and 98% of the lock's time has not passed. A load checks the same before it copies. A task is reported as ended before its
lock ends, because a late report makes LMCache release the next holder's lock. The times come from the L1 that the adapter serves.

**The options that lost.**

- A deadline alone, with no copy. It misses the forced clear, and a process that is paused in mid-transfer. Reasoned.
- Checking after the store, and cutting the chunk off. Others can load it meanwhile, or for good if the process dies. Reasoned.
- Starting a task only if its whole transfer fits within the lock. With a lock of 10 s, the reproduction then loaded 61 prompts, against 109
  now. A copy needs no lock, so the rule went.
- Using nine tenths of the lock. With the defaults, the reproduction then loaded 87 prompts in one run and 45 in another,
  where it asks for more than 50. The last tenth dropped stores for nothing.

**The other adapters.** vLLM keeps a job's rows until the tier reports the job. SGLang frees a transfer's pages only after the
acknowledgement that follows our call. Neither has a time limit. This was read in their code.

**What is left.** A forced clear, or a pause as long as the lock, that falls within the milliseconds in which a loaded chunk is copied.
LMCache offers no lock against either.

**The cost.** One more copy of each byte, and up to 64 MiB for each transfer in progress.

**Tests.** `test_a_store_whose_memory_has_been_reused_saves_no_other_chunk`,
`test_a_load_whose_memory_has_been_reused_overwrites_no_other_chunk` and `test_a_task_ends_with_its_lock_although_its_transfer_goes_on`.
