# L702: with two of nine racks dead, single reboots lost every session

A model that read the code of `7c022a74` suspected it, and the simulator showed it.

**How it showed.** Two of nine racks died. Three other nodes rebooted, ten minutes apart, and the session had lost its majority. So did one on five racks with one dead.

**Cause.** Only a roll gives a node its vote back, and a roll needed a live rack for every slot: eight at the least. Writes need only k + t of them.
So between those two numbers a session worked, but could never leave its extent. [H602](bug-H602-writes-end-with-few-racks.md) and
[H609](../disks/bug-H609-no-revival-with-few-racks.md) are the same gap, met by a full extent and by a revival.

**Fix.** One rule (R3). A roll that cannot wait, or that gains a vote, takes the narrowest code and leaves up to t slots *absent*. Such a slot names a holder of the
old extent that is down or forgotten, in an incarnation that no node has. That state could always arise: the node agreed, and lost its memory at once. So the majority,
the parity, the models and the stored formats are as they were, release 0.3.0 reads such a manifest, and the steward rolls again when a rack is back.
An absent slot is known never to have voted, so it counts as gone, and as a witness for a recovery or a revival.

A rack is left out only if the member list has it as down, and the whole cluster has fewer racks up than its fewest. Otherwise a gateway whose probes
are late, as after a power cut, would put sessions of a large cluster on five racks.

| Option (reasoned) | Why it lost |
|---|---|
| Plain copies on seven racks | Does nothing for six racks, or for three machines. Its majority is four, and deleting a damaged manifest counts on five |
| Two slots in one rack | One rack would then cost two votes, so it gains no tolerance, and every count of racks would have to know |
| Slots without a holder, as a drain leaves them | Release 0.3.0 takes a manifest with two of them for damaged |
| Give a vote back within the extent | A change of members in Paxos, and a slot that has said *gone* must never vote |
| Do so in every roll | A short restart of a rack would cost its votes, and a third more memory |

**Creates are still refused,** with the number of racks that are up. A session that exists loses nothing by going on. A new one would start below its tolerance.

**Cost.** The narrowest code's memory, as for [L701](bug-L701-votes-beside-a-dead-rack.md). A rack that returns with its memory has no vote in such an extent,
so it counts as failed until the steward has rolled. `status`, `ok-to-stop` and `/readyz` count it so. If a further rack loses its memory before then, with t already out,
the session needs `recover`, where it used to come back with the first rack. If that further rack is only down, the session waits for it.

**Since [H807](bug-H807-absent-slots-are-taken-late.md)** the node takes its slot when it returns, and the slot counts as silent until then.

**Tests.** `RebootsBesideDeadRacks.*` and `DeadRacks.*` fail without the fix, but for those that hold what must not change.
