# L1853: a parent's lost end kept its snapshots from repair

**How it showed.** Independent testing rebooted five of nine nodes at once, which cost a parent the end of its log but none of its snapshot's blocks. A healthy fork read those.
`status` then said that any four more racks may fail, and `ok-to-stop` agreed to any. Three racks later, the fork's blocks were gone.

**The cause.** A steward that could not find the end repaired only sealed extents, and counted nothing. That is right while only the session's own user has anything to lose. With forks it is no longer so.

**The first fix** only made `status` and `ok-to-stop` tell the truth. Repair still waited for a recovery or a deletion.

**The fix.** A snapshot's mark is chosen, so the steward needs no end to know its records. It scans the open extent up to that mark, which the model's stale steward already covered. [F6](../../../docs/internals/forks.md#f6) has the rule.

| Option (all but the last only reasoned) | Result |
|---|---|
| Roll after each snapshot | It would fill a busy session's manifest within a day |
| Recover unasked, and go on saying *lost* until somebody agrees | Needs a new state in resumes, opens, expiry and reports. It cuts the log for good, and does nothing while one node is silent |
| Rebuild only on the extent's own nodes | Covers reboots, but each dead machine costs a slot for good |
| **That, with a copy beside each silent holder** | Takes nothing away, so a later recovery finds what it would have found. Parking lets a copy be replaced without a clearance |

The first draft also kept the horizon out of the open extent, for fear of a snapshot from a lost tail. `forgetting.pml` has that case already, so it went.

**What else it took.** Each part was switched off in turn, and the test beside it failed (simulated).

| Part | Without it | Test of `LostParent` |
|---|---|---|
| The scan up to the snapshot | Six tests fail | `HasItsForksBlocksRepaired` |
| Holders give a blank steward its slot again | Repair ends when the last voter has rebooted | `KeepsAStewardAfterItsLastVoterHasRebooted` |
| A copy's node can be the steward | It ends with the last of the first nodes | `OutlastsAllOfItsNodesAndThoseThatTookTheirPlaces` |
| So can a sealed extent's holder | Likewise, for older snapshots | `HasItsSealedSnapshotsRepairedAfterAllItsVotersHaveDied` |
| Retracing keeps the snapshot's mark | It takes copies for a sign of a seal, and seals at the highest vote, which may be none | `KeepsASnapshotThatOnlyCopiesHaveThroughARollbackOfEtcd` |
| No copies if no block is left | The proof of a total loss counts slots, so the session never expires | `OfWhichNoBlockIsLeftStillExpires` |

On real processes, five of nine nodes were rebooted at once, and only the fork was recovered. All nine were then rebooted in turn, 12 s apart, and three were killed. The fork still read all 20 blocks (one run).

The oracle no longer excuses such blocks' missing parity, and no longer keeps a round's faults as an excuse because an ancestor's end is lost.

**What the fix missed at first.** Three places took it for granted that an open extent has one node in each slot. Independent testing found the first in 6 of 1,000 seeds, and pointed at the second. Reading every such use found the third.

- The verdict on the end took a live copy for its silent voter, so calls timed out in place of saying *lost for now*.
- The shelf of manifests missed the first slots' cold votes.
- A handle never updated the slots of its open extent, and so could call a block *lost* that only copies had (`GivesAHandleFromBeforeItsCopiesTheBlocksThatOnlyThoseHave`).

**Its limits.** A slot has room for its holder, one copy and four parked nodes. A drain cannot end before the recovery, because the holders stay. Records after the latest snapshot are not repaired, as in any session without an end.
