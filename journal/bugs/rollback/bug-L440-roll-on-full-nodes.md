# L440: a restore of etcd loses the writes after a roll on full nodes

**How it was found.** History 35450842563, at `3eeacb38`. A session rolled after the snapshot in a full cluster, and an append was acknowledged in the
new extent. After the restore the session had four blocks of five, although every extent was on its first nodes.

**The cause.** A closed mark names its successor, which makes it about a kilobyte. A full node drops that part once etcd has recorded the roll, or never
stores it. After a restore it is the only record of the roll, so the retracing ended at the closed extent. `RollOnFullNodes.*` shows it with all holders full. The command did list the
session as cut short.

**A first fix** asked about each successor that the snapshot had reserved. That mended the history, but not a roll that was reserved later.

**The fix.** [A census](../../decisions/rollback/census.md) finds the successor by its own slots, each of which now stores the extent's code and what it follows.
