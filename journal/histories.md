# Random histories

The campaign passed 66,000 fresh seeds with all the bugs of `0f9f5e8` in place, because it avoided or excused them. The
outside review wrote a second generator without those excuses, which is now `sim/histories/`.
[The simulator's page](../docs/testing/simulator.md#random-histories) says what it does.

It is kept beside the campaign, and not merged into it. The campaign checks concurrent calls against a model, and so
must know which faults excuse what. The histories make one call at a time for each session, and so can afford to read
the arenas after every fault.

## What the campaign no longer excuses

- A session with a lost block lives on into the next round's faults. Only the blocks that were lost stay excused.
- *Lost* must be explained by that block's own racks. Behind a missing header, any racks still count.
- Repair must finish unless a node is three quarters full, or is half full and has no room for the largest block. A plain
  limit of three quarters failed seed 450, whose fragments can be a third of an arena.

Seed 7209908 lost a session in a reboot, through a fault of the checker. It had called the session whole while a reserved
extent lacked a vote, and the operator takes its first step without asking. The checker now waits for that too.

## What they find

Plain histories met L3 once in 2,000 seeds, which is too rare for a test. So every fourth seed now aims deaths at an
extent's first holders, and crashes at their replacements. Every eighth exchanges the nodes' addresses.

| Fix taken out | Planted bug | Of the first 400 histories |
|---|---|--:|
| [L3](bug-L3-parked-nodes.md) | `ASilentReplacementIsDropped` | 6 fail |
| L5 | `ANodeAnswersInAnothersPlace` | 11 fail |

## Runs for the fixes of repair's plans

All are simulated. The fixes are those of L2, L3, L13, L16, L17, L18, H13, H15, T6, T7 and S3.

| Code | Fresh seeds of the campaign | Histories 1 to 2,000 |
|---|---|---|
| `0f9f5e8` | not run again | 25 fail: 15 by T1, 6 calls without a verdict, and one each of *destroyed*, *unrepaired*, *stop* and *lost* |
| With those fixes | 20,000 from 7100001: none fails | 25 fail: 18 by T1, 4 recoveries without a verdict, and one each of *stop*, *lost* and *snapshot* |
| Also with S7's, and the stricter campaign | 20,000 from 7200001: only 7209908 fails | |
| Also with the stewards' fixes, and the themes | | 7 fail: 5 recoveries without a verdict, one *returned* and one *status* |
| Also with the fixes for restores of etcd | | 2,001 to 4,000 in their place: 3570 ([W31](bug-W31-false-restore.md)) and 3591 ([H34](bug-H33-H34-silent-gateways.md)) fail |

The *lost* was the same seed before and after. In the *stop* after the fixes, the holders of a lost block had restarted a
millisecond before the answer. In the last row's *status*, the claimed margin was above the tolerance, and ignored the
fewer copies of a later record's header. That was [T9](bug-T9-margin-of-headers.md).

Those recoveries and the *returned* pass since the fixes for restores of etcd.

## Later runs

| Code | Fresh seeds | Failures |
|---|---|---|
| `514e66c` | history 5500322 | *destroyed*, which was [L80](bug-L80-trim-after-a-wait.md) |
| `72866c4` | 1,000 histories from 8100001, and 3,000 of the campaign from 8200001 | History 8100279, *snapshot*, which was [W81](bug-W81-roll-beside-an-alarm.md) |

History 8101108 failed as *hang* with and without those fixes, which was a false alarm. One voter had not finished its survey after a restore
of etcd when two racks failed, so it withheld its vote, as R8 says. Two other voters then died, and the owner's write waited until its deadline.
The checker now leaves out a withheld vote, but only while so many racks are disturbed that no survey can end. So a vote that is withheld without need
still fails. The same history then showed two real bugs, [T103](bug-T103-withheld-vote.md) and [L100](bug-L100-move-beside-a-gap.md).

Two more were false alarms on `69e8d8b`, and the checker now knows both cases. In history 9101878, a truncation timed out while it waited for a block
that it brought back into the critical window. That block needed a node which the client could not reach but others could, so it was neither readable nor lost.
In history 9101804, a block stayed one fragment short, because the only other racks were kept for silent nodes that might bring lost blocks back (R13).
`status` said that a rack was lacking.

On `7fc44d71`, history 9300799 was [T104](bug-T104-stale-note-of-a-loss.md), and 9300569 was a false alarm. A new client got no answer, because no node
was running at any of its seed addresses. The checker had counted a node as a seed although it had moved to another address.
History 9301745 was another. A resume was *unavailable* because the restored etcd had forgotten a drop, and the node with the stub could not finish its
survey while four racks were dead (R8). Nothing was lost, and the alarm said which nodes to start or to forget.
