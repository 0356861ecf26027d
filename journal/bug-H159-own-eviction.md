# H159: a promotion rolls without end while it awaits its own session's eviction (open)

**How it shows.** Seed 9532412 of the campaign fails on `8134435`, because a node has a record that is in no log. Its owner had rolled six times a second for 35 minutes,
and had sent that record again each time. Nothing was lost, and no answer was wrong.

**The cause.** A block of the critical window had no room. The gateway would have said *full*, but the seed lets sessions be evicted after 2 ms, and this one had been idle for the
100 ms between two attempts. So the gateway said that room was being made. The next roll counted as a use and put the eviction off, and a promotion has no deadline.
It takes a `--min-idle` below that pause. The default is a minute.

**A fix** would give such a promotion up after a while, or leave the session that asks out of what may be evicted. Neither has been tried.

**Tests.** `OwnEviction.*` replays the seed, and is expected to fail. One attempt at a scenario of its own did not show the bug.
