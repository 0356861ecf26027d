# Random histories

The campaign passed 66,000 fresh seeds with all the bugs of `0f9f5e8` in place, because it avoided or excused them. The
outside review wrote a second generator without those excuses, which is now `sim/histories/`.
[The simulator's page](../../../docs/testing/simulator.md#random-histories) says what it does.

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

The histories must catch two planted bugs within their first 400: `NoSlotKeepsASilentNodeBesideALoss`, for
[L3](../../bugs/repair/bug-L3-parked-nodes.md), and `ANodeAnswersInAnothersPlace`, for L5. L3's exact form, `ASilentReplacementIsDropped`, was at first caught by
six of them and later by only one, so any change could have broken that test. It now has a scenario of its own.

## Runs for the fixes of repair's plans

All are simulated. The fixes are those of L2, L3, L13, L16, L17, L18, H13, H15, T6, T7 and S3.

| Code | Fresh seeds of the campaign | Histories 1 to 2,000 |
|---|---|---|
| `0f9f5e8` | not run again | 25 fail: 15 by T1, 6 calls without a verdict, and one each of *destroyed*, *unrepaired*, *stop* and *lost* |
| With those fixes | 20,000 from 7100001: none fails | 25 fail: 18 by T1, 4 recoveries without a verdict, and one each of *stop*, *lost* and *snapshot* |
| Also with S7's, and the stricter campaign | 20,000 from 7200001: only 7209908 fails | |
| Also with the stewards' fixes, and the themes | | 7 fail: 5 recoveries without a verdict, one *returned* and one *status* |
| Also with the fixes for restores of etcd | | 2,001 to 4,000 in their place: 3570 ([W31](../../bugs/rollback/bug-W31-false-restore.md)) and 3591 ([H34](../../bugs/network/bug-H33-H34-silent-gateways.md)) fail |

The *lost* was the same seed before and after. In the *stop* after the fixes, the holders of a lost block had restarted a
millisecond before the answer. In the last row's *status*, the claimed margin was above the tolerance, and ignored the
fewer copies of a later record's header. That was [T9](../../bugs/operating/bug-T9-margin-of-headers.md).

Those recoveries and the *returned* pass since the fixes for restores of etcd.

## Later runs

| Code | Fresh seeds | Failures |
|---|---|---|
| `514e66c` | history 5500322 | *destroyed*, which was [L80](../../bugs/repair/bug-L80-trim-after-a-wait.md) |
| `72866c4` | 1,000 histories from 8100001, and 3,000 of the campaign from 8200001 | History 8100279, *snapshot*, which was [W81](../../bugs/rollback/bug-W81-roll-beside-an-alarm.md) |

History 8101108 failed as *hang* with and without those fixes, which was a false alarm. One voter had not finished its survey after a restore
of etcd when two racks failed, so it withheld its vote, as R8 says. Two other voters then died, and the owner's write waited until its deadline.
The checker now leaves out a withheld vote, but only while so many racks are disturbed that no survey can end. So a vote that is withheld without need
still fails. The same history then showed two real bugs, [T103](../../bugs/operating/bug-T103-withheld-vote.md) and [L100](../../bugs/repair/bug-L100-move-beside-a-gap.md).

Two more were false alarms on `69e8d8b`, and the checker now knows both cases. In history 9101878, a truncation timed out while it waited for a block
that it brought back into the critical window. That block needed a node which the client could not reach but others could, so it was neither readable nor lost.
In history 9101804, a block stayed one fragment short, because the only other racks were kept for silent nodes that might bring lost blocks back (R13).
`status` said that a rack was lacking.

On `7fc44d71`, history 9300799 was [T104](../../bugs/operating/bug-T104-stale-note-of-a-loss.md), and 9300569 was a false alarm. A new client got no answer, because no node
was running at any of its seed addresses. The checker had counted a node as a seed although it had moved to another address.
History 9301745 was taken for another, but was [H155](../../bugs/verdicts/bug-H155-no-verdict-beside-a-stub.md), and its excuse is gone.

On `8134435`, history 155 was [H132](../../bugs/verdicts/bug-H132-write-beside-withheld-votes.md), 9405183 was [L156](../../bugs/repair/bug-L156-late-task.md), and 9406752 was
[L157](../../bugs/repair/bug-L157-retirement-after-a-wait.md). Seeds 9529230 and 9532412 of the campaign were [H158](../../bugs/verdicts/bug-H158-successor-at-the-address.md) and [H159](../../bugs/log/bug-H159-own-eviction.md).
History 9402185 was a false alarm. A holder had changed its address while etcd was down, and registered 6 s after etcd was back. Until then nobody could find it, so a block
stayed *lost* with `may_return`. The checker now leaves out such a node for that answer, but for no longer than one pause between two attempts to register.

The excuse for *snapshot*, after a recovery that ended in doubt, now ends with the next recovery that succeeds.

On `aaa91a4`, history 13001814 was a false alarm. A client restarted while all of its seeds were down, and rightly said so, although newer nodes held its session.
So was seed 12016500 of the campaign. Records 3 to 7 of an extent were lost beyond the tolerance, and the only link to record 2 was an undecided header on a node that was then replaced.
The gap thus grew by one record without a rack being out. No answer changed, since a gap hides every earlier record of its extent anyway. Both checkers are unchanged, so these two seeds still fail on that commit.

On `3f380b0`, 10,000 seeds from 14000001 passed, and of 2,000 histories from 15000001 only 15001405 failed. That was a false alarm: the checker's own resume made the session roll,
and its last look came 0.6 ms after repair had begun a move in the extent that this closed. The checker is unchanged.

On `581d63c`, 40,000 seeds from 16000001 passed, and of 10,000 histories from 17000001 only 17004530 failed, as *stop*. A node that a lost block needed had started 0.2 s before
`ok-to-stop` said yes, and the block was then readable without margin. This was not traced further. It fits what remains of [L215](../../bugs/repair/bug-L215-parked-as-it-returns.md): blocks that count as lost hold up no stop.

On `916811b`, seed 18020281 and history 19003949 are [H240](../../bugs/verdicts/bug-H240-no-verdict-on-a-damaged-block.md), and history 19004204 is [W241](../../bugs/verdicts/bug-W241-lost-beside-unfinished-moves.md).
Three more were judged from their stories alone. In 19000333, etcd committed the end of a move late, 0.4 s after the new holder had died, which is what remains of
[L157](../../bugs/repair/bug-L157-retirement-after-a-wait.md). In 19003959 and 19004779, a client got no answer after the cluster's first nodes had died, which fits the false alarm of 13001814.
History 19008458 is [W242](../../bugs/verdicts/bug-W242-fenced-after-failed-recoveries.md). Seed 18036836 seems to be a false alarm: two power failures had left a bulk block five of the six
fragments that it needed, and the checker had forgotten that loss when a later read met it. These are all the failures of 40,000 seeds from 18000001 and 10,000 histories from 19000001.
