# The long fault campaigns

**None of over a million simulated seeds, of the soaks or of the audits saw a wrong, stale or reordered byte.** Many failed in
other ways, and [bugs](../bugs/testing/bugs.md) has each cure with its test. [The simulated operator](../decisions/testing/simulated-operator.md) has the later seeds.

## The simulator

Each range ran on the code with the cures for the one before it. 0.1.0 is 92c0a66.

| commit | seeds | failures |
|---|---|---|
| e65f785 | 100,800, and 100,800 from 1,000,001 | None. One seed was stuck in the model, which was cured |
| 8497e1f, 8a731a1 | 100,800 each, from 2,000,001 and 3,000,001 | None |
| b37a619 | 100,800 from 4,000,001 | Two bugs of the system |
| with those mended | 100,800 from 5,000,001 | One through the cure, and one through the referee |
| **92c0a66** | both of those ranges, and one from 6,000,001 | None |

| seeds | failed | what they found |
|---|--:|---|
| 100,000 from 10,000,000 | 22 | late creates and lost hints ([stale-extents](../decisions/log/rolls.md#an-extent-that-has-lost-votes-before-it-is-used)); stewards that undid each other's rolls; no room for a vote; one mistake of the check |
| 200,000 from 11,000,000 | 7 | a write that failed for sure and had been read; a trim that counted on a corrupt fragment; a crash of a steward; a write that was sent again for ever; no room for a vote; an impatient `recover` |
| 1,000,000 from 20,000,000 | 23 | Below. They were 48,805 simulated hours, and none gave a wrong, stale or reordered byte |

Of the million's 23 failures, at commit 5ba1cc6, twelve were the system's. Their five causes are mended, and the million has not been
run again. The other eleven were false alarms, mostly because the check had forgiven a round's faults before repair had caught up.
Seeds in brackets were placed by their message, and not traced. Commit 16ac4a5 has the traces, in its page on a million seeds.

| seeds | cause | state |
|---|---|---|
| 20060937, 20700313, (20479588, 20655394, 20892986) | expiry too soon after competing resumes | mended |
| 20122182, 20633072, (20034959, 20616570) | a slot that moved back and forth | mended |
| 20972523, 20427096 | ready before a fragment was rebuilt | mended |
| 20645740 | a resume that later ones starved | mended |
| 20034280 | an append on full nodes while a rack was down | its message is mended; the timeout is a limit |
| 20593956 | a corrupt fragment and a reboot | beyond the tolerance |
| 20880228 | a *lost* that passed | beyond the tolerance |
| 20042919, 20276058, 20304392, 20664354 | an owner that repeats *lost* | beyond the tolerance |
| 20325092, 20457749, 20745670 | failures that were forgiven before repair had caught up | beyond the tolerance |
| 20260702 | a session that waits for a member that is down | the check's mistake |

In 20593956 a node restarted too often for its scrubber to start. Verifying every fragment before a node is ready would prevent that,
but each reboot would have all holders of its sessions read all their fragments, so it was not tried.

Each false alarm got a cure, which `tests/scenarios/campaign/checks_test.cc` arranges, mostly beside a case that must still be a violation:

| false alarm | what the check does now | the simpler cure, and why not |
|---|---|---|
| A corrupt fragment and a reboot | It waits until every node has noticed its damage, and fails if that takes two minutes | Never forgiving a flipped bit would excuse a rack for the rest of the run |
| Redundancy was waived, and the faults were forgiven later | It looks at every session again, and forgives only if that look was not waived | |
| An extent began without a node whose failure was forgiven | That failure counts again, for that session's votes alone, until the session is next seen whole | Waiting for late creates and reserved successors would keep them out of the next round, where they have found bugs |
| An owner repeats *lost* | Each owner is asked once before the faults are forgiven. Only its first *lost* is judged | Judging a handle by all faults since it was made would excuse an owner that was healthy after its round |
| A *lost* that passed | If nobody has reported the loss after a minute, the session must open | Asking throughout the minute could be what makes a node notice |
| A write on full nodes, with a rack down | It may time out if fewer racks were within reach than a new extent needs | |
| A member whose successor never registered | The machine also counts under the id that etcd has for its name | |

## Soaks

Each is `tools/lab soak` for an hour on a busy machine, with about 272 faults and 600,000 calls. None of the first four was clean.

| commit | outcome |
|---|---|
| 6c270ed | 14 *lost* answers were flagged. Thirteen were faults of the checker. **One is not explained for certain:** no look fell between a trim and three failures, so the record cannot say whether repair had filled a slot first. The block read correctly once two nodes had returned |
| c987221 | 7 were flagged, all faults of the checker. One rested on [a repair that crawled](../decisions/repair/repair-pacing.md#on-busy-machines), at 17 MB in 13 s |
| 8497e1f | 4 were flagged, in sessions that no look had seen, and the rule was not loosened again to pass them. 63 calls timed out while the machine was starved, through [two bugs](../bugs/testing/bugs.md#in-the-sessions-code) that are fixed |
| 37877b6 | Void: [`tools/setup`](../bugs/testing/bugs.md) killed every etcd on the machine after 510 s |

So the lab now [records evidence](../decisions/testing/checker.md#evidence-in-place-of-inference) where it had inferred. By the rule of a8fad8d, four more
hours had no violation, no error and no degraded block: bb537fe, b37a619 and 92c0a66 with seed 838565892, and 0402365 with 1871203344.

## The audit

| commit | seed | calls | outcome |
|---|---|---|---|
| 64fa65d | 253602936 | 71,051 | All 16 promises held |
| 8a731a1, af75c42 | 1729643411, for the first | 136,605 | All 20 held |
| 0402365 | 1900495846 | | A second audit added five scenes, of which two failed |
| b37a619 | 1433513365 | 141,787 | All 22 held |
| **92c0a66** | 376607204 | 164,533 | All 22 held, in an independent run |
| 6a00fd2 | one for each scene | 195,820 | 28 of 29 held, and the machine was too busy to judge latency. Under a flood of reads, two more racks whose links had 0.1 Mbit/s counted as lost, in a scene that was not kept |
| dd7c99b | one for each scene | 252,369 | 28 of 29 held. Latency failed, on a machine with more than twice as many runnable threads as cores |

The scene `overtaken` found a bug, which f530562 fixed. After the scene `quota` a promise was narrowed: without etcd's majority, a
tenant at its quota is told *unavailable* and not *full*, since nobody can then know that no other node has room.

## The fuzzers

Each of the seven fuzzers took ten million inputs under ASan and UBSan, and found no fault. `requests` and `replies` ran at 20 to 27
inputs a second while they started a cluster for each. With replies from a tape, and one cluster for 500 requests, they run at 650 to
1,100, but a crash may need the inputs before it. No fuzzer covers the TLS stream, the status pages or etcd's replies.

## After the five mechanisms were replaced

Fresh seeds ran on several commits from `156b6018` to `6642ede7`, while fixes landed: 79,219 seeds, of which 3 failed, and 10,634
histories, of which 10 failed. They found L440, W440, W441, H440 and a truncation that kept asking a steward's old address. Five
failures were the checkers' own. On `6642ede7` itself, 9,219 seeds passed, and 2 of 1,634 histories failed, both with W440.

## A review of the checkers' changes since 0.2.0

Each new excuse had a cause in a changed promise or a traced seed. Four reached further than their cause, and were narrowed:

| Gap | Now |
|---|---|
| A forget excused every block that was gone by then, even if repair had destroyed it earlier | A history looks for destroyed blocks before each forget |
| After a rollback, a node counted as faulty until it had entered the epoch. One that never did would have excused calls for ever | Every node that is up must serve again by the end |
| A reboot with a blank arena counted as putting an old one back, which suspends the check that *lost* is final | Only an arena with a label does |
| Any request that ends votes suspended the check of an eviction's time | Only a client's does |

With these, 2,000 seeds, 3,000 histories and 200 seeds with disks still pass, so no gap is known to have hidden a bug. No planted bug shows the four checks.

Two wide excuses stay. A history's write may time out whenever two members of etcd are disturbed, whether or not it needed a roll. And a stream's *lost for now* of a block
that was overwritten meanwhile is judged by the racks of the whole session.

`RepairIsPacedWhileOtherSessionsWork` was inverted when repair's fixed pace gave way to a share of the node's thread. That was right, since the simulator has no such thread. But then nothing tested that
a served read reaches the scheduler. `IdleTasks.RestForFourTimes*` does, and failed 20 of 20 runs without that line.

## Closing the blind spots that a review of 0.3.0 listed

| Blind spot | Now |
|---|---|
| Any drain, and any fault of etcd, excused every timeout | A drain excuses nothing. etcd excuses only [the calls that need what it lacked](../../docs/testing/simulator.md), and a sixteenth of the seeds has outages that outlast the calls. The campaign catches a planted resume that needs etcd's majority |
| A write to full nodes could time out with one rack too few for a new extent | That excuse is gone from the campaign, and histories count the racks on which a session can go on |
| A deletion in progress excused a lapsed heir that got the name, in the oracle and in the model | Neither excuses it, and both have deletions that look for no heir |
| No run reached clerks or batched hints | A sixteenth of the seeds has a crowd. 400 such runs sent 54,250 batches, made 36,354 groups, and found [W829](../bugs/lifetime/bug-W829-a-failed-set-ttl-took-effect.md) |

Two excuses stay, because they are what is promised. A block that a truncation has brought back counts as bulk until that says *protected*. And in the audit a blackout between an owner's start and
its call counts as a rival, since each of them cuts the power of all nodes, and a revival fences. Two are still wider than the promises: any fault of the network excuses a timeout in
the campaign, though not in a history, and [a harmed disk](../bugs/verdicts/suspects-sessions.md) counts as faulty for the rest of its run.

With one fix taken out, so many of 200 fresh runs with drafts failed (`--drafts --first 7300001`). A campaign of 2,000 seeds has 125 such runs, and CI requires it to find the first two.

| Planted | Runs that failed |
|---|--:|
| L602: an heir outlasts a resume | 19 |
| L607: a draft with a lost block is published | 56 |
| L602: a deletion ignores an heir | 9 |
| W825: a lapsed heir gets the name | 4 |
| H824: a resume waits for the link | 3 |

Fresh seeds from 8400001 then ran with these checks: 4,000 of the campaign, 1,000 runs with drafts, 300 histories, 200 with disks and 200 with rollbacks. None failed.
