# Cold votes

**This design is built:** C1 and C2 are R18, C3 is R25, C4 is R17, C5 is R26, C6 is R27 and C7 is R28. [What was built](#what-was-built) says where the code differs, and
[a run](../../runs/power-cut-with-cold-votes.md) has the measurements. "Today" is commit 39d4699b. After a power cut of 50,000 sessions, 2,500 waiting resumes took 216 s, because
each revival writes to etcd (measured once). A rough trial that let rebooted slots vote and warmed them took 8 s, but can lose acknowledged writes.

Keep a vote over a reboot, never warm it, and let an ordinary roll replace it later. Resumes then need no new extent and no write to etcd.

An extent has N slots, of which M are a majority. *Checked* means that `spec/check.py` searches that invariant exhaustively, with t=1, up to five slots and few ballots. The rest is only argued. A spike had just C1, C2 and stand-ins' rolls. It passed 300 seeds of `--disks` without a revival.

## What coldness defends against

With an honest disk, a rebooted node is an ordinary acceptor (R16). Stamps expose old and blank disks (R17). That leaves disks that go back unnoticed: young copies, and drives that ignore flushes. With plain majorities, one or two of those lose a write. Today's promise allows M−t−1, the *slack*: four of 14, or one of nine.

Warming is the trap. A slot promises a resumer, which pauses. The slot forgets that in a reboot, and the old owner's lower ballot warms it. The resumer still counts the promise, so two majorities share only that slot. Warming after two rounds of N−t fails likewise.

## The rules

**C1 (checked). A vote is cold from its node's reboot until its extent ends.** A reboot still begins a new incarnation, so R3, R4 and repair's rescans stay. A rebooted slot that would answer `ON_DISK` today takes writes and votes, and every reply says *cold*. So does an absent slot that is taken after a reboot. A crash changes nothing.

**C2 (checked). A round is decided by M warm votes, or by N−t of any kind.** Two such quorums share a slot that has forgotten nothing. The holders of a reader's mark must pass the same test. An end is *lost* when neither quorum can form.

**C3 (checked). A cold slot accepts only a ballot that its present process has promised.** Otherwise it abstains, and a caller that then lacks a quorum takes a new ballot. A handle is fenced if the log lacks what it has seen chosen. This matters only beyond the slack, where old owners would build on vanished records, whose gaps hide blocks (L603). That search omits promise rounds that straddle the cut.

**C4 (checked). A rebooted node neither votes in an earlier slot nor calls it gone, until etcd has a stamp that this incarnation drew.** Otherwise a blank disk says *gone*, the session is recovered, and the real disk returns to vote (L870). The label records the check, so it outlives a crash. Every departure, and a start without the disk, overwrites etcd's stamp. A witness that differs doubts all earlier incarnations, not only the last.

**C5 (checked). Ended votes leave no quorum, even if disks within the slack forget that.** Cold slots store `End` too. An extent is fenced once M slots have ended or are gone, or more than t are gone and no majority is left. A recovery is exact if its ended slots are a quorum.

**C6 (safety checked). A vote that today's program has called gone never votes again.** Today's revival does not end rebooted votes on disk, so a stale manifest could reopen a sealed extent. The first start raises the disk's format, and leaves all but the label's last incarnation only testifying. A session without a quorum opens by today's revival, whichever step that had reached.

**C7 (argued). Every cold extent is rolled, behind other repair.** Between such rolls a steward waits 4 ms for each member. That makes 250 a second, or 67 minutes for a million. Damaged sessions do not wait, and those in use go next. If the steward's disk is blank, a stand-in rolls. A node renews its stamp before freeing a slot that it took late (H807).

## Promises that change

- Older handles go on unless somebody has resumed. A power cut counts as no recovery.
- Until its roll, a session needs N−t slots: 11 of 14, like a critical write, or 12 of 15. Three dead racks and a frozen node stall it if it has all four. More than t blank, old or forgotten disks make it *lost*.
- The slack is counted until that roll. Beyond it, a recent resume or deletion may vanish too, and the deposed owner go on.
- With disks, a recovery from seven of 14 is no longer exact.
- With an old copy of etcd's folder, a session is whole or *lost*.

## What operators see

The member list cannot tell a blank disk (W801). So a cold vote counts only once its node's present incarnation has answered the steward's scan.

- `status` counts cold sessions, and estimates their rolls' time. A session's margin of votes is warm−M or voting−(N−t), whichever is larger.
- `/readyz` and `ok-to-stop` do not wait for rolls, if all slots vote and all blocks are whole.
- Both refuse while a node awaits C4, or a session is unscanned, lacks a vote or has untold witnesses.

## Code

Change `Holder::reject_unless_voter`, `Holder::end`, `Stamper` and `begin_incarnation`. One function for C2 replaces the counts of a majority in `rounds.cc`, `slots.h`, `end_verdict.h`, `proposer.cc`, `owner.cc`, `testimony.*`, `damaged_session.cc` and `repair/`.

About 400 lines then serve only C6: most of `revival.cc`, `witnesses.cc`, `untold.cc` and `rule_on_revival`. Delete them once no such vote is left, or now if the upgrade may require an exact `recover`. `StandIn` stays, and still needs the cure of H1013.

## Snapshots, generations and labels (argued)

Nothing conflicts within the slack, if F1 confirms by C2. Generations and owner labels outlive a cut. Beyond the slack no gateway enforces F6, so a resume must refuse a mark behind the manifest's horizon or snapshots. A generation can then recur, with no new count of recoveries.

## Races to test

Simulate drives that ignore flushes, plant the models' bugs, and cover:

- A paused resumer, whose counted slot goes back while the old owner retakes.
- A second cut between promise and accept, and a crash on either side of C4's stamp.
- A blank disk, a recovery, then the real disk. A forget, then a young copy.
- On cold slots: a reader's write-back, a touch against an eviction, and a notice against a trim.
- A cut at each step of a roll and a deletion, also with absent slots or four reserved successors.
- An upgrade at each step of a revival, then a stale manifest or a rollback.
- Every drive ignoring flushes, beside two surviving owners.

## Evidence

### Models (exhaustive searches with Spin)

All 18 searches hold, with up to 29 million states. All 26 planted bugs are caught, and four goals are reached, which shows that cold quorums do form.

| File | Rules | Covers |
|---|---|---|
| `session.pml`, `register.pml`, `promises.pml` | C1 to C3 | Five slots with t = 1. An old owner, a resume, a reader, rolls, a deletion, an eviction and a touch. Reboots, crashes, two power cuts, one blank disk, and one that goes back any number of times |
| `node.pml` | C1, C4 | One node: copies, exchanges, late stamps, the witness, a forget, and an absent slot |
| `ending.pml` | C5, C6 | Four and five slots: ended votes against a stale handle, and an upgrade at any step of a revival |
| `beyond.pml` | C3 | Three slots whose drives all ignore flushes |
| `check_the_counts` | C2, C5 | The counts for every width up to 32 and every tolerance |

With cold votes in the first three files, the earlier 20 searches of a session still hold, and the 29 planted bugs are still caught.
`register.pml` gains one assertion: a final mark lacks nothing that anybody has seen. Without it, one planted bug went unnoticed.

The models found:

- The warming of the rough trial splits the log with one disk that goes back. It takes a round that spans that node's reboot. Warming only after two rounds of all but t fails too. With 14 slots it takes two disks (reasoned).
- With an even width, today's tests for *fenced* and *exact* are one slot short once rebooted slots vote (C5).
- Today's revival stores no end on rebooted slots, so those must never vote again (C6).
- A matching stamp is not enough. It must be new, a forget must overwrite it, and a witness must doubt every incarnation (C4).

They leave out progress, fragments, notices, rollbacks of etcd, and any t above 1. No search has all the faults and callers at once, and most have one takeover.
A deletion without a mark by today's program, that is under way at the upgrade, is not modelled.

### The spike (simulated, one run of each seed)

The spike had 54 new lines, and was not kept. It lacks C3, C4, C6, most of C5 and the pacing, borrows a field of the vote, and was not run against the scenarios.

| `shardkeep-sim --disks`, seeds 1 to 300 | Today | Spike |
|---|--:|--:|
| Seeds that fail | 0 | 0 |
| Power cuts | 1,657 | 1,597 |
| Revivals (`revival.cuts`) | 6,259 | 0 |
| Stewards' rolls | 1,973 | 6,365 |

It also passes 1,000 seeds of `--rollbacks`. Two earlier forms hung, and show what is easy to miss:

- 4 of 100 seeds, until the verdict *lost* and the hearing counted by C2.
- 3 of 300 seeds, until stand-ins rolled. A session whose steward had a blank disk was never rolled, and never expired.

### Not measured

No real processes were run. That waiting resumes keep the gain of the rough trial is reasoned: they make the same rounds, and rolls are paced.
Each session still costs etcd two writes, spread over about an hour at the target. So the aim of under 0.1 puts for a session is not met.

## What was built

| Question | Options | Chosen, and why |
|---|---|---|
| How does repair tell a cold vote from a blank disk? | (a) Count a cold vote once its node has answered the steward's scan, as designed. (b) Take every rebooted node with a disk for a voter. (c) Let the member's record name the incarnations whose votes it has kept. (d) Let the incarnations of one unbroken disk share half of their bits | **(c).** A dozen places go by the member list and have no scan: the evictor, the orphan sweeper, the draft sweeper, placement and the choice of the steward. With (a) they would take a cold session for lost for up to an hour, so a full cluster could not evict. With (b) they would never see a session that is really lost. (d) costs no bytes, but a doubt would need a new incarnation, and ids would have 32 random bits. (c) costs up to 96 bytes in a record, and one more registration for a disk that turns out to be old |
| What keeps an earlier release from spoiling cold votes? | (a) Raise the disk's format, as designed. (b) Tie the new fields to the label's token, which every commit of any release draws anew | **(b).** It is as safe, and a node that was upgraded by mistake can still go back before the wire version has risen |
| What opens a session that an earlier release has left halfway? | (a) Keep its revival, 400 lines. (b) `shardkeep recover`, which is exact from votes that testify | **(b).** But such a session must not be called *lost*, or applications, `rm --lost` and replacements would give it up. So it is *lost for now*, with an error that names the command. A recovery waits for every slot, so a dead node must be forgotten first, which the revival did not need |
| Who needs `untold` after the upgrade? | | Nobody (reasoned). It guarded against an etcd that loses a revival. Every node puts a new stamp into etcd before its first cold vote, so any etcd from before the upgrade makes it doubt all its votes |
| When does a departure overwrite the stamp? | (a) In the `forget`, as modelled. (b) In the swap by which the node registers again | **(b).** The mark of the departure keeps the node from voting until that swap removes it, so the two are the same (reasoned). And the node knows the stamp's count, without which an old disk would no longer be refused |
| Who is the steward? | (a) A warm voter before a cold one. (b) Any voter | **(b).** The first form had (a). A review showed that the last warm node of a rolling reboot would then be the steward of everything, even without etcd |
| Does `StandIn` stay? | | Only for a steward whose drive has forgotten the session, since a blank disk is no voter in the member list. It asks at the pace of the rolls, and no longer holds up `/readyz`. So such a session lacks one vote, unreported, until a stand-in gets to it |
| Does a damaged session wait? | | It takes the first turn, and is rolled at once when its grace ends, which its margin of cold votes shortens. To roll it at once would bring the storm on etcd back, because most sessions lack a node while a site's machines start |

Wrong guesses on the way:

- The overwritten stamp was written without etcd's envelope of a value. The node could then never read its stamp, and never became ready. `--disks` found that in 9 of its first 73 seeds.
- A session that stayed cold got its turns up to 10 minutes apart. After a long partition it was then cold for minutes with every node up (2 of those seeds).

The check that a handle's log has not gone back first compared only the last runs of two marks. So a reader was not fenced once two later runs existed, and called a whole block *lost* (W1542, found on real processes, beyond the slack). It now follows the runs back too. It still misses one case: a read-only handle whose extent has lost all its records and has been rolled twice since, because that looks like a compaction.
A resume does not yet compare its mark with snapshots, which are not built.
After that fence, a read-only handle's further calls wrongly say that the session was recovered.

The fence also hid four planted bugs, three of them older ones of recovery, which it stopped in their rules' place. Each now has a case that needs its own rule.

The fields `Roll.revives`, `Drop.untold` and `End.recoveries`, and the value `DISK_UNCHECKED`, are no longer used, and are yet to be reserved.
