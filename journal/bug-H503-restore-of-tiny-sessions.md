# H503: a cluster that was full of tiny sessions could not finish a rollback, or repair a reboot

**Found by** independent tests of the real programs, by models.

**How it showed.** On three real nodes of 2 MiB that refused further sessions, `accept-restore` recovered 775 of 5,735 sessions of a few bytes, and said that the
cluster was full. After a plain reboot, such sessions did not get their vote back.

**Cause.** Each session needs a new extent, and its old slots stay with their data. The new ones had to fit the reserves, which are about 6% of an arena.

**Fix.** The store adds up the slots that are open and have records, each with 160 bytes for what its successor has in addition. New data leaves that sum free, if it is
more than the reserve for repair. A roll drops an empty slot, so none is kept for that.

**What is open.** The first reboot uses that room up. If the sessions then truncate, which a full cluster allows, their new slots stay too, and the next reboot is not repaired until
there is memory. `status` says so, and `ok-to-stop` refuses. Keeping room for that would only move the limit by one reboot (reasoned). Empty sessions' slots grow too, so a cluster that is full of those is stuck at its
first reboot. Keeping 160 bytes for each cured that on the real programs, but the 1,000 empty sessions of another test then no longer fitted, so it was taken back. `CrowdedRolls.Fit*` are the expected failures.

**Options that lost** (reasoned). A larger reserve only moves the limit. Voting again in the old slots is what [epochs](epochs.md) forbid. With 96 bytes in place of 160, a
second rollback recovered 181 of 251 sessions (simulated).

**Cost** (reasoned). None for sessions with over 8 KB on each node. A node holds about half as many of the tiniest. A cluster that an earlier release has filled has no such
room until sessions are removed or nodes added.

**Tests.** `FullOfTinySessions.*`, `CrowdedRolls.*`, `RebootInAFullCluster.OfTinySessionsIsRepairedToo`.
