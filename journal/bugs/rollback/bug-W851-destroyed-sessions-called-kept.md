# W851: `accept-restore` called a later session kept, although it was destroyed

**Found by** an independent test of the fix of [L724](bug-L724-rollback-amid-an-upgrade.md) on the real programs, by a model.

**How it showed.** Two of three nodes rebooted after the rollback. The command said that a session which the snapshot lacked was "kept on the nodes". A rollback to the newer snapshot found it lost.

**Cause.** The command asked whether the nodes spare such sessions, and not what they have.

**Fix.** `epoch/later_check.cc` retraces each later session as if a snapshot had been taken at its creation, and counts its blocks. Only a whole one is called kept.

That needs the code of the first extent, which only the lost manifest had. Too wide a code is safe to assume, since it asks for more votes and more fragments. A fragment is a `k`th of its block,
so each node says how high `k` can be, and the check takes the widest code of the cluster's settings that fits.

**Options that lost.**

| Option | Why not |
|---|---|
| The widest code for the racks in the restored etcd | An independent test, by a model, grew the cluster from three racks to six after the snapshot. 12 and 17 of 200 destroyed sessions were called kept, because three slots of six looked like three of three (measured) |
| Store the code in the first extent's slots | It takes memory from every session, and those of 0.3.0 would lack it (reasoned) |

**Cost.** The headers of all later sessions are listed in each run. A block of one byte has the same fragments under any code. So a whole session that is empty, or begins with blocks of a few bytes, may be called
"perhaps only partly there" in a cluster that is too small for the widest code. The test of a rollback amid an upgrade therefore stores four bytes, where it stored one.

**Tests.** `test_kept_sessions.py`, `Safeguard.CallsSuchASessionKeptOnlyIfItIsWhole` and `Safeguard.CallsNoSessionKeptOfWhichHalfIsOnNodesThatTheSnapshotLacks`.
