# L26: a thread expired under a run that was shorter than its time to live

**How it showed.** With a time to live of 20 s, a run with `durability="exit"` began after 18 s and took 15. The thread was
deleted with its history. Found by independent testing of the clients, on `0f9f5e8`.

**The cause.** Only a write counted as a use, and such a run writes at its end.

**The fix.** A saver with a time to live touches the thread when a run first reads it.

**Tests.** `test_a_thread_does_not_expire_under_a_run_that_is_shorter_than_its_ttl`.

**The cost.** Each run of such a saver opens the session once more. No other attempt was made.

**What further testing found.** The first fix opened the session at every run's start, so an open thread stopped while etcd was
away. An owner now makes an empty truncation in its place. Test: `test_an_open_thread_takes_another_turn_while_etcd_is_frozen`.
