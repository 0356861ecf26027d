# L440: a restore of etcd loses the writes after a roll on full nodes (open)

**How it was found.** History 35450842563, at `3eeacb38`. A session rolled after the snapshot in a full cluster, and an append was acknowledged in the
new extent. After the restore the session had four blocks of five, although every extent was on its first nodes.

**The cause.** A closed mark names its successor, which makes it about a kilobyte. A full node drops that part once etcd has recorded the roll, or never
stores it. After a restore it is the only record of the roll, so the retracing ends at the closed extent. `RollOnFullNodes.*` shows it with all holders full. The command does list the
session as cut short.

**Options.**

- If the snapshot has reserved the successor, as in that history, the retracing asks about each reserved extent. That part is built.
- Otherwise, by reasoning, some node must keep the successor. A full node could keep it in a short form, or the successor's own slots could be searched for, as
  [W440](bug-W440-slots-that-moved-since-the-snapshot.md) needs too.
