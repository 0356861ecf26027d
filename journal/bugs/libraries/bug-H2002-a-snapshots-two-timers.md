# H2002: a snapshot that had timed out failed the next write

**How it showed.** In independent tests before the release, a write that began after a snapshot's timeout failed as if it had been behind it. That happened after 270 of 664 timeouts of 1 to 3 ms (measured).

**The cause.** A snapshot waits for the writes ahead of it as an empty write. That and the call each had a timer, and the call's went first. The empty write then failed whatever had come meanwhile. A publication had the same two timers.

**The fix.** The call has no timer until the empty write has ended, and then gets the rest of its time.

**Test.** `test_a_snapshot_that_has_timed_out_fails_no_later_write`. It needs real time, since both timers end at one instant in the simulator.
