# W420: a steward that has missed a move calls a window protected

[The design](../../decisions/log/class.md) left this case as reasoned only. It was real, and `RivalSteward` showed it in the simulator.

## What happened

1. The steward is paused for four seconds. Another node takes over, and begins to move the spare slots of a sealed extent, here for a drain.
   Hints go only to members that are up, so the first is not told.
2. The blocks are bulk, so the clearance needs none of their fragments on those slots. The swap that ends the moves is sent, and etcd is slow.
3. The first steward is back, and etcd has not answered it yet. The owner truncates. That steward adds the parity on the old holders, and says *protected*.
4. The swap arrives, and the window is on ten racks where eleven were promised.

The change of the manifest brings a pass, which adds the parity again. So data is lost only if three racks fail before that. If the returning steward
reaches etcd, it learns of the moves, and the verdict is right. Four runs of 150 s on real processes, with drains, pauses and a stalling etcd
at random, gave 1,646 such verdicts, and a count of the fragments found no wrong one.

## The options

Only the last was built, so the rest is reasoned.

| Option | Why not |
|---|---|
| The successor tells the returning steward of the manifest | It is one more hint, and only makes the case rarer |
| Read the manifest from etcd before a verdict | R2 promises that it needs no etcd. Nor is it enough: a slot is vacated by a single swap, which may be on its way. It would take a write |
| A holder remembers that a clearance has listed it, and says so | This seemed the best, and is not sound. A holder can be taken out while it is silent towards the clearance, and still answer the other steward. And one that reboots comes back empty, is refilled by the stale steward, and remembers nothing. Noting it on w - k + 1 of the extent's nodes would only outlast t reboots |
| Clear every block as if it were critical | A silent holder of a spare slot could never be given up, since no bulk block has twelve fragments without it |
| **The clearance gives notice to a majority of the open extent** | Chosen. A node that forgets loses its vote (R3), so restarts need no new rule |

## The decision

The clearance writes its notice, and then reads the length and the slots. The verdict comes after the truncation, reads the slots, and then the notices. One of the two
sees the other. A notice is a revision and three masks of slots, so a vote grows by some 20 bytes however many extents move. The swap takes effect only on that revision. That is
what lets a notice end, and what makes a roll harmless, although the new extent's votes know of none.

It replaces the rule that both nodes of a move must have the fragment. That rule had two more holes, found by reading: it counted the new node beside a silent old
one, although a rival might be calling the move off, and it counted the old node of a reversed slot.

[The model](../../../spec/notices.pml) holds in 995,409 states, with two clearances and one verdict. With two verdicts it holds in 28 million, which takes too long for CI. Spin finds
each of six variants: no notice, a listing before the notice, no check of the length, a swap on a later manifest, a verdict that hears before it lists, and a notice that a restart forgets.

Two things serve only progress while etcd is out. Voters send their manifest to a steward that is behind. And a pass that has added fragments for a waiting owner
leaves its swap to the next pass, which gives the verdict first.

## What it costs

None of this applies to a session without a window.

- A notice takes 8 messages, so the repair of a session of 8 MiB after two racks takes 315 (simulated). Asking all 14 slots made it 321. The rest of this list is reasoned.
- Under a moving window, a clearance also finds the mark, and each full pass asks 8 slots for notices. At first only a pass for a waiting owner did, but then `await_protection`
  never got its answer at once, which a scenario noticed. A verdict that hears a new notice takes another pass.
- A swap that takes a node out is tried again if anything has changed the manifest since its scan. A session that always rolls faster than that would keep its moves open.
- While most voters are silent and may return, fragments are still rebuilt, but no move ends, so a drain waits.
- A notice that a slot is to be vacated outlives a drain that is called off, until the manifest changes. That slot does not count meanwhile, so with another one short the answer is *not protected*.

## Tests

`RivalSteward`, and `HolderTest.NoticesForTheLatestManifestAddUpAndOutlastARestart`. Four planted bugs cover the check of the length, the swap's revision, and the verdict's two uses of a notice.
A test in which all other nodes restart without etcd got *not protected*, as it should. It went with the cure of L461, since such nodes no longer vote, and the truncation itself fails.
The planted bugs showed that the original test passes even if the verdict ignores notices, because the voters' manifest reaches the steward first. So another test holds that back.
