# H3036: `read`, `len` and cancellations stall asyncio's loop (open)

An audit of the core at its limits, by a model, found it on `39d4699b`. A review of the code added `len` and cancellations.

**How it showed.** With 1,000 reading tasks, and the nodes on the same two cores, the loop stood still for 4.0 to 4.9 s, and reads with a timeout of 1 s took up to 5.6 s. With `view` it stood for at most 0.13 s.

**Cause.** These calls wait for a turn of the library's thread, in the loop and with the GIL. The waits of all tasks add up.

**Proposed cure (untried).** Keep sizes and lengths where the caller's thread can read them, and post cancellations without waiting.

**Tests.** `test_many_reading_tasks_leave_the_event_loop_running` and `test_the_event_loop_goes_on`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.
