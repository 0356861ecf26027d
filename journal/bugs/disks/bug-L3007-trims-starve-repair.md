# L3007, H3030: other sessions' trims starved repair and resumes

An independent test of background work beside busy sessions, by a model, found both in `39d4699b`.

**How it showed.** Sessions with a critical window were truncated twice a second, on disks that read 20 MB/s. With no fault, the read of another session's critical
block timed out (H3030). After two racks had failed, a third cost a quiet session up to 19 of its 20 blocks, in four runs of six (L3007).

**Cause.** A trim verifies fragments by a listing. Listings travel at the priority of plain reads, and the disk took that for the priority of their loads, ahead
of resumes and rebuilds. Each truncation ends a trim that has run for 2 s, so that load never ended.

L3007 probably showed only in some runs because a session trims nothing while it needs repair itself. In the simulator it showed only once the busy sessions had no slot on the racks that failed.

**Fix.** What a trim verifies has a lane of its own, with a small share of the disk ([L3006](bug-L3006-streams-starve-repair.md)). What other listings of a steward verify has a larger one, since repair waits for those.
Neither displaces more than an eighth of the cache now.

**Tests.** `BusyDisks.ThatVerifyForTrimsStillGiveBlocksTheirMarginBack` and `BusyDisks.ThatVerifyForTrimsHoldUpNoResume` fail with the old order. Both runs on real processes pass with the fix.
That of L3007 also passed its one run before it, so it proves little.

**Not cured.** Such a trim still [starts over](../../decisions/repair/work-that-starts-over.md), and takes whatever time the disk has to spare.
