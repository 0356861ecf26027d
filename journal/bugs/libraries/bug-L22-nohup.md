# L22: a hangup deleted a cluster that was started with `nohup`

**How it showed.** Closing the terminal ended `nohup shardkeep up`, which removed its cluster and every session. Found by the outside review of `0f9f5e8`.

**The cause.** `up` blocks the signals that ask it to stop, and waits for them. Linux delivers a blocked signal even if it is ignored.

**The fix.** `up` leaves the hangup alone if it is ignored at the start.

**Tests.** `test_a_cluster_that_was_started_with_nohup_keeps_its_sessions`. The fix costs nothing, and no other attempt was made.
