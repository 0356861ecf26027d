# W62: the roll call gave up a rack whose link was flooded

**How it showed.** One of three racks was dead, and another sent at 100 kbit/s to 96 readers. After 10 to 27 s, reads began to end as *lost*
while others got that rack's bytes. Independent testing of the verdicts saw it on real processes in 6 runs of 6.

**The cause.** The flooded rack's traffic to etcd waits in the same queue, so it does not sign the roll call of [H36](bug-H36-lone-rack.md).
Only its other signs of life could spare it, and those lasted a fixed 5 s. The longer lifetime of [W4](bug-W4-flooded-link.md) applied only to
gossiped vouches, which need a suspicion. A node that hears no other rack is very slow to suspect anybody.

**The fix.** Against the roll call, any sign of life now spares a member for 12 s. A node also tracks the pauses between the vouches
that it is sent, with or without a suspicion, and lets the last one count for four times the longest pause, up to 20 s.

**Why it is safe.** It only holds a verdict back, and leaves the verdict of gossip as it was. A roll call takes over 9 s anyway, so
the 12 s keep within the promised 15 s.

**Options that lost** (reasoned). Tracking the pauses between polls too would never forget an old flood, because a healthy node polls all the time. Waiting
20 s after any vouch would break the 15 s for a node that has stalled once.

**What remains.** A first pause of over 12 s, or of over 5 s once the node is suspected, is [W63](bug-W63-first-long-pause.md). Since
[H87](bug-H87-late-verdict.md), a vouch for a member that nobody suspects reaches the other survivors too.

**Tests.** `FloodedRack` in the simulator. Two of its tests fail without the fix, and three show that the verdict still comes in time. The original case failed 2 runs of 2 just before the fix, and passed 8 of 8 with it.

**The cost.** If most racks are out, the last of them to die is given up 12 s after its last sign of life, in place of 5 s. After a flood
with long pauses that can be 20 s. No format changes.
