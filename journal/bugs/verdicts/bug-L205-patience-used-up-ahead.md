# L205: a process that asked etcd ahead believed old slots unchecked

**Closed by [removing its cause](../../decisions/verdicts/gone.md).** What follows is how things stood before that.

**How it showed.** One of a session's three nodes is paused for a few seconds, and the owner writes. Within half a second all three freeze, and `recover --force` returns.
When they wake up, the owner's next write is acknowledged, and is not in the session. `rm --force` does the same. Independent testing found it on real processes, on `3f380b0`.
With a healthy etcd it is a race, which 4 of 5 recoveries lost. On `aaa91a4` the owner is fenced.

**The cause** was an attempt at [H141](../membership/bug-H141-restarts-without-etcd.md). A process that asks ahead counts etcd as silent from that moment, but its probe leaves only 500 ms later.
If the process or its gateways are paused or cut off in between, the 5 s of patience pass while no call is waiting. When the slots return, their votes are believed at once, before etcd
can answer. A busy process is in that window for a tenth of the time in which half of a majority say that they were away.

**The fix** undoes that attempt, so a process asks only when a round needs the answer. No release had it.

**What else was tried.** Silence that no round had waited for counted only for 3 s after the latest majority. That passed the test too. It was not kept, because it rests on one more
assumption about timing, and all that it saves is one wait of 5 s.

**Tests.** `test_an_owner_that_asked_ahead_is_fenced_by_a_forced_recovery` fails with the attempt. In its control no node is paused beforehand.

**The cost.** H141 is open again for busy owners too.
