# Checking histories without a search

**The checker builds the one order that a session's writes can have had, and judges *lost* by a ledger of what the arenas and etcd held.** Porcupine is
a second opinion. Three earlier rules inferred what the ledger now records, and each had both false alarms and holes.

**The problem.** An hour under load is millions of calls. Porcupine searches for a legal order, which
can take exponential time and needs memory quadratic in a session's calls, and all that it says on
failure is "illegal". It also knows nothing of *lost*, racks or streams.

**The choice.** The order is nearly known: one owner at a time, each with its writes in call order, and
unique content in every block. So `lab/check/log.py` builds that order directly, keeps the few
lengths that writes in doubt allow, and tests each read against how far the log was known to have come
when the read was called. It names the call that is wrong. Porcupine stays as a second opinion, with a
model of its own.

A synthetic history of 1,000,000 calls in 100 sessions took 18 s and 450 MB, and 27 s with Porcupine
(one run, on a busy machine).

**Each tests the other.** `tests/checker/test_random_histories.py` runs a flawless one-machine store
with random delays, races and unknown outcomes, and then swaps the result of one read. That found, in
the first draft:

- False alarms: a create in doubt, followed only by idle or read-only handles; and a write in doubt that
  had really been invalid, taken for a hole (Porcupine's model had this one too).
- Misses: an owner that read its successor's write; and an overwrite in doubt that must have happened,
  because one queued behind it was acknowledged.

With `SESSIONS = 6000` there is now no false alarm. Of 1,647 doctored histories that Porcupine rejects,
the checker alone misses one, which was not looked into. So without Go a run is checked a little less well.

Porcupine gave up on 19 of a soak's 1,134 sessions, after 32 s. Its model now refuses to replace a content until all the calls that saw it are placed,
which takes 4 s and decides all, with the same verdicts on 20,000 random histories. It was also once skipped unseen, because `go build` cannot fetch a
module inside the lab's namespace. A failed build is now an error.

## Whose failure excuses a loss

Only the block's own holders count, but a dead node cannot be asked what it held. Having clients record the holders would trust the system under test,
and listing everything every few seconds would disturb the latencies. These rules lost:

| Rule | Why it failed |
|---|---|
| List everything before and after, and a session when it is told *lost* | It never saw a fragment that repair added and a fault took between two looks. It also took headers that repair had copied for holders: 49 and 53 false alarms in two runs |
| Also list each victim's arena at the fault | It judged a block by its index, which the application may have replaced: 7 false alarms in a soak's 1,348 answers |
| Infer an unseen record from its neighbours in the log | A second reader fooled it with three doctored records, and a third soak failed on answers that its record could not settle |

To compare the last two, blocks that a look had seen were hidden one at a time, and given a *lost* answer. "Now" is the third rule with that reader's
holes closed.

| the hidden look showed | blocks | by index | by record | now |
|---|---|---|---|---|
| fewer than k, beyond the tolerance: excused | 1,511 | 536 | 1,165 | 1,130 |
| k or more, within it: excused | 2,718 | 722 | 408 | 260 |
| of those, not excused by index | | | 184 | 98 |

## Evidence in place of inference

Three hours failed on *lost* answers that their records could not settle, and each repair of the rule added a guess.
So the lab now records what the rule had to guess, and the guessing is deleted.

**What to record.** Listing the victims at each fault, and the survivors after each answer, would still miss what repair
and trimming did in between, and a version that its owner replaces on hearing *lost*. An arena's table can be read from
outside at any time, so one process reads them all, about eight times a second, and notes the changes. A write and its
fragments are tied by the block's checksum, which the load generator now computes. Arenas also hold fragments that no
manifest names any more, so a watch on all of etcd's members notes every manifest. In the soak the first takes a quarter of
a core and 3.5 MB a minute, and the second under 2% of one. The longest wait for a round in a trial of 90 s was 1.06 s.

**The rule** is in [history.md](../docs/testing/history.md#what-is-checked): fewer than k slots serve, and those that serve and
those that faults took make up the promised number. The second half does the work of several older rules. A record that was
never finished, or was freed, or was trimmed too far, does not add up, and so excuses nothing. It is stricter than before:
outages must overlap, a partial cut counts only for clients beyond it, a wrong trim is reported however many holders fail
afterwards, and a missing header takes ten slots out at once, not four that ever failed.

A harsher soak with 2,395 *lost* answers changed the rule twice. The first draft gave the ledger's uncertainty to the system on both sides, which
excused a read with no fault at all. And it flagged 60 blocks whose silent holder repair had given up, although that holder could not have brought them back.

| doctoring of that record | cases | reported |
|---|---|---|
| none | 2,395 | 0 |
| of a block with 7 slots serving and 3 failed, one failed holder's faults struck out | 3,648 | 3,648 |
| of such a block, one serving fragment trimmed 0.2 s before the faults | 8,512 | 8,290 |
| a good read turned into *lost* | 20,000 | 19,843 |

The trims that were not reported, as far as they were looked at, left 6 slots serving and 4 to 6 failed at another moment of the read. Of the
157 good reads, 123 fell into the 5 s that an outage is still allowed after its end. Of the rest a dozen were read, and all had
begun during an outage beyond the tolerance, and waited for its end.

A reader who had not written the rule compared it with that of 24634cb. In sum it was far stricter, but scripted records got past it in these ways, each
now closed with a test:

| what passed | now |
|---|---|
| a fragment freed just before a fault, or at any time while the ledger stalled | the ledger must have seen it after the fault began |
| a repair that the ledger or the catalog had missed left the slot failed for ever | a look that finds a fragment which they lack fails the answer |
| a lost overwrite in doubt, or second record, that never took effect; or a lost record that had been replaced | reads and looks rule them out |
| a critical block judged as bulk, because an append in doubt might have demoted it | a later look says which it is |
| a watcher's restart let any earlier power loss explain what went | only one after the copy came |
| a promotion that was never made (the old rule missed this too) | it is owed if the block could be read |
| a *lost* resume, excused by faults older than the extent (likewise) | only later ones count, and only in the open extent |

**Good reads turned into *lost*,** every third at random, in the first half of an hour's soak and in the harsh one
above. The old rule is at a disadvantage here, as no look follows a doctored answer.

| period | reads | old rule excuses | ledger excuses, before and after the review |
|---|---|---|---|
| no node out | 38,380 | 771 | 0 |
| some node out | 38,052 | 3,423 | 178 |

Of the 178, 21 are by clients on a cut host, 96 fall into the 5 s after an outage, and 61 overlapped an outage that left fewer than k slots. The old rule
reports 38 of them.

**Planted bugs,** in real runs of `tests/lab/runs/storm.toml` (10 s, faults at 4 s):

| the build | blocks answered *lost* | old rule reports | ledger reports |
|---|---|---|---|
| as it is | 79 | 0 | 0 |
| acknowledges bulk writes on 9 slots | 78 | 21 | 78 |
| trims one fragment too many | 293 | 175 | 289 |
| never reads slot 9 | 181 | 155 | 155 |

Those not reported had 3 or 4 failed holders and at most 7 serving. The tightened rule reports none of 5,973 real *lost* answers.

## Lost resumes, and which extent they were about

With 12 of 24 racks frozen, 66 of 206 *lost* resumes were false alarms. The rule took the open extent from the inspector's nearest look, by which time the
session had rolled. It now reads the extent from the recorded manifests, and [uses nothing from after the answer](../docs/testing/history.md#what-is-checked).
To compare rules, *lost* resumes were invented at random times in six records:

| rule | wrong answers excused, in four records (8,054) | in all six (11,493) | right answers reported, in all six (5,067) |
|---|---|---|---|
| the nearest line of the inspector | 166 | 197 | 931 |
| also an extent sealed in the call's last 5 s, if it had no majority | 225 | not tried | not tried |
| only what was unsealed at the answer (chosen) | 0 | 0 | 5 |

The second would have passed a client that gives up without reading the manifest again. In the 5 that remain, the rule is right and the trial is not. It
reports none of 3,753 real *lost* resumes, and all of them once faults are struck from the log until only 3 are left.
