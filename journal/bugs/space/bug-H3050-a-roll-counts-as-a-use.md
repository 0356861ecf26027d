# H3050: a reboot, or a flapping rack, stops eviction and expiry (open)

A check of the faults that the documents admit, by a model, found it on `39d4699b`. A test of background work added the flapping rack.

**How it showed.** After one reboot no session counted as idle, and saves were refused as *full* from second 9 to 58. On 14 racks, one that lost power every 30 s caused 616 rolls of 154 sessions in four flaps. With a flap each minute, 30 sessions with a time to live of 75 s were all still there after 240 s. On 16 racks the sessions rolled once, and expired.

**Cause.** `note_mark` restarts a slot's idle time at any new extent or ballot, and each new extent gives the flapping rack a vote again.

**Proposed cure (untried).** Let only a use restart that time, and hand it on to new slots. Leave a flapping rack's slot absent.

**Tests.** `test_new_sessions_take_the_place_of_idle_ones` and `test_a_cache_that_nobody_has_used_for_90_seconds_takes_writes`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.
