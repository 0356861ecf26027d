# H3041: closing a client fills the memory of all its waiting reads (open)

An independent test of the clients, by a model, found it on `39d4699b`.

**How it showed.** With 1,000 waiting reads of 2 MiB, `client.close()` took the process to 2,050 MiB, against 73 MiB with `view`. With 2,000 it was 4,053 MiB.

**Cause.** Python's `read` allocates its `bytes` at once, and `Handle::read` zeroes the buffer when the read fails.

**Proposed cure (untried).** Allocate when the read leaves the backlog, or zero only what was written.

**Test.** `test_a_service_that_has_read_nothing_shuts_down_within_512_mib`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
