# H3053: a busy owner outruns compaction until its session is *full* (open)

An independent test of the limits of size and count, by a model, found it on `39d4699b`.

**How it showed.** The owner kept appending 4,096 blocks of 8 bytes, and truncating all but 40. After 100 rounds there were 186 MiB of headers, against 59 MiB with pauses. After about ten minutes and 1,200 extents, appends were *full*, at 91,376 and 76,144 blocks. By then 0.7 MB of data took 4.8 GiB. A resume and 30 idle seconds cured it.

**Cause.** The compactor moves one block at a time, each behind the owner's whole pipeline. Overdue batches run only when a handle is opened.

**Proposed cure (untried).** Run overdue batches ahead of the caller's writes at any time.

**Tests.** `test_truncated_blocks_give_their_memory_back` and `test_such_a_session_does_not_become_full`, in [tests/processes/open](../../../tests/processes/open). In one run of the first on 0.4.0, on overloaded cores, the headers took 186 MiB. The control missed its bound of 100 MiB too, with 104. The second takes 16 GB, and has not been run on 0.4.0.
