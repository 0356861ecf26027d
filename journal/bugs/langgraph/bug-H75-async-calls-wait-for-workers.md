# H75: while etcd was away, an async graph's open threads waited behind new ones

**How it showed.** With etcd frozen and 40 new conversations waiting for it, a turn of a thread that the worker owned took 29 s in
place of 0.04 s. Found by independent testing of the connectors, on `514e66c`.

**The cause.** The saver ran its blocking calls in the event loop's default executor, which has at most 32 threads. Each call that
waited kept one, also from the application.

**The fix.** The saver has two pools of its own for each event loop: one for sessions that it owns, and one for calls that may
need etcd. One session gets at most four workers, so a wide graph on silent nodes does not take them all. A thread for every call
was rejected, because each waiting call has a file descriptor too.

**Tests.** `test_an_open_thread_does_not_wait_behind_new_ones_that_wait_for_etcd`.

**The cost.** Up to 64 threads for each saver and event loop. `asyncio.run` no longer waits for a call that was cancelled, though
the interpreter does at its exit (reasoned).

**What the fix broke.** Further testing found that four reads of lost history took all of a session's workers, and held up its run
for six seconds. Reads of history now have a third pool, which makes 96 threads at most. Test:
`test_async_readers_of_history_do_not_hold_up_a_run`.
