# H503: a cluster that was full of tiny sessions could not finish a rollback, or repair a reboot

**Found by** independent tests of the real programs, by models.

**How it showed.** On three real nodes of 2 MiB that refused further sessions, `accept-restore` recovered 775 of 5,735 sessions of a few bytes, and said that the
cluster was full. After a plain reboot, such sessions did not get their vote back.

**Cause.** Each session needs a new extent, and its old slots stay with their data. The new ones had to fit the reserves, which are about 6% of an arena.

**Fix.** The store adds up the slots that are open and have records, each with 160 bytes for what its successor has in addition. New data leaves that sum free, if it is
more than the reserve for repair. An empty slot needs nothing, since its roll drops it. So a second rollback fits too.

**Options that lost** (reasoned). A larger reserve only moves the limit. Voting again in the old slots is what [epochs](epochs.md) forbid. With 96 bytes in place of 160, a
second rollback recovered 181 of 251 sessions (simulated).

**Cost** (reasoned). None for sessions with over 8 KB on each node. A node holds about half as many of the tiniest. A cluster that an earlier release has filled has no such
room until sessions are removed or nodes added.

**Tests.** `FullOfTinySessions.*`, `RebootInAFullCluster.OfTinySessionsIsRepairedToo`.
