# H24: a node that started before its name server stayed down

**How it showed.** It exited with 2, after which systemd does not restart it. Found by the outside review of `0f9f5e8`.

**The cause.** A failed look-up of `listen` counted as an invalid setting.

**The fix.** It is *unavailable* now, as for `http`. The unit also turns off systemd's limit of five starts in ten seconds,
which would have ended the retries just the same.

**Tests.** `test_a_node_that_starts_before_the_name_server_answers_is_started_again`. Nothing runs the unit under a real
systemd.

**The cost,** by reasoning: a node with a mistyped host in `listen` is restarted every second, and logs why each time.
