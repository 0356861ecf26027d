# H159: a promotion rolled without end while it awaited its own session's eviction

**How it showed.** Seed 9532412 of the campaign fails on `8134435`, because a node has a record that is in no log. Its owner had rolled six times a second for 35 minutes,
and had sent that record again each time. Nothing was lost, and no answer was wrong.

**The cause.** A block of the critical window had no room. The gateway would have said *full*, but the seed lets sessions be evicted after 2 ms, and this one had been idle for the
100 ms between two attempts. So the gateway said that room was being made. The next roll counted as a use and put the eviction off, and a promotion has no deadline.
It takes a `--min-idle` below that pause. The default is a minute.

**The fix.** Promotions are gone ([class](../../decisions/log/class.md)). But compaction's moves have no deadline either, so any housekeeping that cannot reach enough slots is now given up
5 s after it was first sent, however many rolls came in between. Compaction then waits for the caller's next write.

The test of that found a second case. Without etcd, no gateway says *full*, so a move in a full cluster waited for ever, and a truncation behind it timed out.

**Not chosen** (reasoned). Leaving the session that asks out of what may be evicted would mend only the first case, and any node's own round may still pick it.

**Tests.** `MoveWithoutRoom.*`, both of which fail without the limit. The first makes the gateways' answers say that room is being made, since the real race needs
rolls and evictions to alternate within milliseconds. `OwnEviction.*` replays the seed.
