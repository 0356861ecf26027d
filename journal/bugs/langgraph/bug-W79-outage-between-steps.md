# W79: `bulk_update_state` failed as *unavailable* with its first steps stored

**How it showed.** All nodes were paused at a random moment of an update of three steps. In 22 of 120 outages it raised
*unavailable*, with one or two steps in the state. Found by independent testing of the connectors, on `65c1063a`.

**The cause.** Each step begins with a read, and only the errors of writes took account of what the update had stored.

**The fix.** A read that fails after the update's first write is *in doubt* too.

**Tests.** `test_an_update_that_an_outage_stops_between_its_steps_is_in_doubt`. The script that found it, with random moments, now
shows none in 60.

**The cost.** None is known.
