# L226: a process that is cut off after a cancelled check believes old slots unchecked

**Closed by [removing its cause](../../decisions/verdicts/gone.md).** What follows is how things stood before that.

**How it shows.** As [L206](bug-L206-patience-used-up-in-a-pause.md), but the owner's process runs all along, and the nodes that it knows freeze. When they wake up after `recover --force`,
its write is acknowledged and lost, although etcd answers. Independent testing found it on real processes, on `3f380b0` too.

**The cause.** The probe reaches no gateway, so the 5 s of patience pass while no call is waiting. The slots' votes then arrive before etcd's answer, and are believed at once.

**What was tried.** The 5 s began anew, once, if no round had asked for 2 s and none had waited to the end. The test still failed in 4 of 4 runs, for a reason that was not traced,
and a busy owner waited 10 s in place of 5.

**Tests.** `test_an_owner_whose_gateways_froze_is_fenced_by_a_forced_recovery` is expected to fail. In its control no check is cancelled.
