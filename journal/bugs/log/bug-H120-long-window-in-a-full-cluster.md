# H120: in a full cluster, a truncation under a long window timed out

**How it showed.** A truncation that brought 400 blocks back into the critical window failed as *unavailable* after 30 s, although it is how
a full cluster gets its memory back. With etcd down, one such block was enough. A review of [L35](bug-L35-window-without-an-owner.md) suspected
it, and the simulator confirmed it.

**The cause.** A truncation first writes those blocks again as critical. Each write waited for a gateway to say *full*, and was given up
under a new ballot, before the next one tried the same. Without etcd no gateway says so, and the first one waited for ever.

**The fix.** Once one of them has found no room, the truncation goes on without the rest. One that has waited 5 s for a roll away from full
nodes counts as having found none.

**Why it is safe.** Those blocks are left bulk exactly as single ones were before. The owner promotes them once the truncation has freed
memory, and the steward adds their parity if the owner has gone.

**Tests.** `LongWindowInAFullCluster.*`.

**The cost** (reasoned). A small block that would have fitted is promoted after the truncation, and not before it. The same goes if
the session's own nodes are full, and a roll to others takes more than 5 s.

**A lead that is no bug.** After a plain reboot, a cluster that is full of tiny sessions reports repair as stuck. Each session needs one more
slot on each of its nodes, and in the simulator those outgrew repair's reserve when sessions had about a kilobyte for each node or less. Repair
is promised only with spare memory. Everything stays readable, `status` says what is lacking, and repair ends once there is room.
`RebootInAFullCluster.*` shows that, and the guide to sizing says so.

**Since then,** [a class is a function](../../decisions/log/class.md), which has replaced this fix and renamed its tests.
