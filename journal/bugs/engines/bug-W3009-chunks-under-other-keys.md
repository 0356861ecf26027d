# W3009: a `ChunkStore` served one prompt's bytes under another's keys

An independent test of the clients, by a model, interrupted a new store's `save` in its first millisecond. Another server then loaded 124 to 140 of 148 chunks with wrong bytes. A process at its limit on threads
did the same to 20.

**The causes.** `ThreadPoolExecutor.submit` queues a task, and then starts a thread. If that raised, the store had no future to cancel, and the task later saved whatever the engine had put into the
buffers since. Besides, `Pack.add` noted the keys' places before it raised the length. Ctrl-C between the two left those places to the next chunks, and an owned pack checks no versions.

**The fix.** An `Errand` exists before it is offered to a pool, runs at most once, and is called off or awaited on every exit. Its only state is a plain lock, which Ctrl-C cannot leave held. Without a
thread, the caller does the work. LMCache's adapter had the same `submit`, and uses errands too. `Pack.add` takes the places first.

A store whose probe found no thread also stayed off for good, which was a part of H3042. Its next call now goes out.

**What remains.** Python's pool has locks of its own, and Ctrl-C inside `submit` can leave one held. A later call then hangs, which is the rest of H3042.

**Tests.** `test_a_task_that_the_pool_has_queued_stores_nothing_after_its_call`, `test_no_chunk_gets_the_bytes_of_another_wherever_a_save_is_interrupted` and
`test_a_store_goes_on_if_its_probe_finds_no_thread`. All fail without the fix. The second first raised at each line, and hung: a line's event can come between the end of a `with` and its `__exit__`, where Python
takes no signal. It now raises where a function begins or a built-in returns.
