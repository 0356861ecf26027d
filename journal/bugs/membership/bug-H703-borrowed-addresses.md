# H703: a new machine at a node's address ended that node's votes

**Found by** a try of a suspect, in the simulator, by a model.

**How it showed.** Two of three nodes were stopped with their memory, and new machines got their addresses. The old ones started elsewhere 20 s later. The
session was *lost*, and `ok-to-stop` no longer protected it.

**Cause.** The new machine marked the old one's record as departed, which is the proof that its votes have ended. But nothing that a node can observe tells a
reinstalled machine from a borrowed address.

**Fix.** It marks the record as *displaced*. The member is off the list as before, so no alert fires and repair does not wait. It has not departed, so its
sessions are *lost for now*, hold up stops, and come back with it. A displaced node still registers before it votes, because `forget` hails only members.

**What the first form broke.** A node of 0.3.0 took the marked record for a live member that no new node polled. So the views differed, and `ok-to-stop` refused amid an upgrade. Another
independent test found that. The record is now gossiped with a suspicion.

**Options that lost** (reasoned).

| Option | Why not |
|---|---|
| Only a name replaces a member | It would delete the most code. But every reinstalled machine would need a `forget`, against the manual |
| `departed` beside a flag that keeps the votes | A gateway of 0.3.0 would allow a recovery, and the node would then vote in the old extent. To 0.3.0 a displaced member is one that is replaced or down, and not gone |
| Waiting before the mark | It only moves the window |

**Cost.** If most of a session's machines are reinstalled under new names, `recover` now asks for a `forget` first. A new machine that runs 0.3.0 still ends the votes.

**Tests.** `BorrowedAddresses.*`, `DisplacedMembers.AreOffTheListButAwaitedIfNewMachinesHaveTheirAddresses`.
