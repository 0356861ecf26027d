# H132: a write times out beside withheld votes (open)

**How it shows.** Random history 155 fails as *hang* on `4328405`. A minute after a restore of etcd, a demotion was *unavailable* after 30 s. One node of 22 was down.
Four of the open extent's nine nodes still withheld their votes, and the session did not roll. No answer was wrong.

**The cause** has not been traced, so it may also be a false alarm of the checker. No fix has been tried.

**How it was found.** The test of the planted bug `ASilentReplacementIsDropped` stops at the first history that fails, and this one came before the one that catches that bug.
Those tests now pass over hangs, as they did over other violations that say nothing of lost data. They still demand *destroyed* or *lost* within the same 400 histories.

**Tests.** `WithheldVotes.*` is expected to fail.
