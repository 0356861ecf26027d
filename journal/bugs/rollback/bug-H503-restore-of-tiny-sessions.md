# H503: a cluster that was full of tiny sessions could not finish a rollback, or repair a reboot

**Found by** independent tests of the real programs, by models.

**How it showed.** On three real nodes of 2 MiB that refused further sessions, `accept-restore` recovered 775 of 5,735 sessions of a few bytes, and said that the
cluster was full. After a plain reboot, such sessions did not get their vote back.

**Cause.** Each session needs a new extent, and its old slots stay with their data. The new ones had to fit the reserves, which are about 6% of an arena.

**The first fix** kept room for one more slot of each session whose open extent had records. A second independent test broke it in three ways. Empty sessions' slots grow
when they roll. The first reboot used the room up, and a truncation, which a full cluster allows, then made the new slot stay too. And a full node took no note of a drop, so the stubs of dropped extents never went.

**Fix.** The store adds up what each open slot may yet need, and new data leaves that free if it is more than the reserve for repair:

| The open slot | Room |
|---|---|
| Has records | Two slots, each with 160 bytes for a lineage, cuts and notes |
| Is empty after a roll | One |
| Is a session's first, and empty | 160 bytes |

Notes of drops may take that room. We had reasoned that a second slot would only move the limit by one reboot, which was wrong: the next owner drops an extent that has only
truncations, so no third is needed. Six rounds of truncations and reboots pass (simulated).

**Options that lost.** With the 160 bytes once and not for each slot, the third reboot was not repaired (simulated). With 96 bytes and one slot, a second rollback recovered 181 of 251
sessions (simulated). A larger reserve only moves the limit. Voting again in the old slots is what [epochs](../../decisions/rollback/epochs.md) forbid. Refusing truncations would break a promise.

**Cost** (reasoned). None for sessions with over 16 KB on each node. A node holds about a third as many of the tiniest as 0.3.0 did, and half as many empty ones, so two tests got larger arenas. A cluster
that an earlier release has filled has no such room until sessions are removed or nodes added.

**Tests.** `FullOfTinySessions.*`, `CrowdedRolls.*`, `RebootInAFullCluster.OfTinySessionsIsRepairedToo`.
