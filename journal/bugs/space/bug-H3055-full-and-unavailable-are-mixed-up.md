# H3055: a mostly empty cluster says *full*, and a small full one says *unavailable* (open)

An audit of the core at its limits, by a model, found it on `39d4699b`.

**How it showed.** A cluster had been full, and all but its three newest sessions were deleted. It then refused small blocks with 27% of its memory used (3 runs of 3). With the three oldest kept instead, it took them all.

With one of three machines full, bulk writes went on until the extent had 32,768 records. Each then waited out its timeout, and was *unavailable* (10 runs of 10).

**Cause.** The arena's table cannot grow past the lowest fragment, and `Store::add_entry` raises fragments for everything but new data. In the second case, `roller.cc` passes *full* on only if a record is stuck, and this one is still queued.

**Proposed cure (untried).** Raise fragments for new data too, and pass *full* on to queued writes.

**Tests.** `test_freed_memory_takes_small_blocks` and `test_a_write_without_room_is_told_full`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.
