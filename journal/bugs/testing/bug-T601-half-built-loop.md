# T601: a half-built event loop failed a test now and then

**Found by** a run of CI from a clean clone, by a model.

**How it showed.** `test_local_clusters_and_the_kv_store_are_unavailable_without_a_descriptor` failed in CI, and passed 6
times of 6 alone.

**Cause.** Without a descriptor, `asyncio.new_event_loop()` in `KvStore` raises halfway through the loop's constructor. The
traceback keeps that loop in a cycle. When the collector finds it, its finalizer tries to close it and raises
`AttributeError`. The test knew that, and ignored the warning. But if the collector ran during the *next* call, still without
descriptors, pytest's hook could not import `tracemalloc`, and failed the test. When it runs depends on the earlier tests
of the worker. An application would have seen a stray traceback.

**Fix.** `kvcache/_loop.py` has a loop that closes its selector if the rest cannot be built, and whose finalizer then does
nothing. Collecting between the calls would have steadied the test too, but left the traceback to users.

**Cost.** The store's own thread always uses asyncio's loop, even if the process has chosen uvloop.

**Test.** The same one, made stricter: it collects while there is no descriptor, and any exception in a finalizer is an
error. Without the fix it fails every time, as it did in CI. With it, it passed 20 runs of 20 under load.
