# L206: a process that was paused after a cancelled check believed old slots unchecked

**Closed by [removing its cause](../../decisions/verdicts/gone.md).** What follows is how things stood before that.

**How it showed.** A check of the manifest ([L131](bug-L131-owner-after-a-forced-recovery.md)) is cancelled, because its call times out or the owner follows a roll. Within half a second the process
and most of its nodes are paused, and `recover --force` returns. When they wake up, the old owner reads and writes, although it could reach etcd all along.
Independent testing found it on real processes, on `3f380b0` and on `aaa91a4`.

**The cause.** A cancelled check leaves etcd counted as silent until the probe, which leaves 500 ms later, is answered. The 5 s of patience pass during the pause, as in [L205](bug-L205-patience-used-up-ahead.md).

**The fix.** While etcd counts as silent, the process looks at its clock twice a second. After a gap of 2 s the 5 s begin anew, wherever in them the pause fell.
This only adds checks. A process that runs and is cut off from etcd for the 5 s still believes its slots, which is what remains of L131.

**Tests.** `test_an_owner_that_was_paused_is_fenced_by_a_forced_recovery` fails without the fix. In its control no check is cancelled.

**The cost** (reasoned). During an outage of etcd, a process whose slots were away waits 5 s again after each such pause.
