# W242: an owner is fenced after recoveries that failed

**Closed by [removing its cause](../../decisions/verdicts/gone.md).** What follows is how things stood before that.

**How it shows.** In history 19008458, on `916811b` and on `3f380b0`, eight of 15 racks crash, and five recoveries end as *unavailable* for lack of racks. Four racks
return, and a resume succeeds. Its first read, 130 ms later, says *fenced*, although nobody has resumed or recovered the session since. No data is lost.

**The cause** has not been traced, and no fix has been tried. It has not been shown on real processes.

**Tests.** `RefusedRecoveries.FenceNoLaterOwner` replays the history, and is expected to fail.
