# L3005: a steward that kept restarting never repaired its sessions

An independent test of background work beside busy sessions, by a model, found it in `39d4699b`.

**How it showed.** One rack died, and the session's steward crashed every 18 s and was back with its memory a second later. Two more racks, 108 s
after the first, cost all 20 blocks.

**Cause.** A steward dated an outage from the moment at which its process heard of it, so each start began the grace anew. So short a restart is no outage, and the node stayed the steward.

**Fix.** Gossip carries the age of an outage beside the member's record. A node takes that age only if the outage is older than its own process. Otherwise a healed partition would
bring the other side's long outages of healthy nodes, and end their grace at once. The age passes from process to process, so it outlives a restart of each node in turn.

**Options that lost (reasoned).** A note in the arena would be lost with a reboot, and would need a format. A time of day would depend on the clocks.

**Tests.** `Restarts.OfTheStewardDoNotProlongAGrace` and `Restarts.OfEveryNodeInTurnDoNotProlongIt` fail without the fix. Two more show that no grace is shortened.
The run on real processes lost nothing with the fix.

**Cost.** One field in `Rumour`, whose absence means what happened before.

[What still starts over](../../decisions/repair/work-that-starts-over.md).
