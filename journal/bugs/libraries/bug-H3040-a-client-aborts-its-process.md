# H3040: a failed allocation, or an export at the exit, aborts the process (open)

An independent test of the clients, by a model, found it on `39d4699b`.

**How it showed.** With 40 MiB of address space to spare, an iterator, `view` or `export` ended the process with `std::bad_alloc`, whereas `read` raised `MemoryError`.

With a daemon thread that exported to a path in a loop, 23 and 29 of 40 exits ended with SIGABRT. With a `BytesIO`, none did.

**Cause.** `BufferPool::take` throws on the client's thread, where nothing catches it. At the exit, by the code, `errno_of` in `output_file.cc` takes the GIL back in a destructor. Python ends the thread there, and that unwinding terminates the process.

**Proposed cure (untried).** Fail the call whose buffer cannot be had. Take the GIL back outside any destructor.

**Tests.** `test_a_call_that_finds_no_memory_raises` and `test_a_service_with_a_thread_for_backups_exits_with_0`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.
