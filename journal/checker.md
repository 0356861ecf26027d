# Checking histories without a search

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

**Whose failure excuses a loss.** (This and the two next sections are about rules that [the ledger](#evidence-in-place-of-inference)
has replaced, with their files.) Only the block's own holders count, but a dead node cannot be asked
what it held, and repair soon takes it out of the manifest. Having clients record the holders would
mean trusting the system under test. Listing everything every few seconds would disturb the latencies
being measured. So the inspector lists everything before and after the timed part, and in between reads
manifests at each fault and lists a session only when a history says *lost*.

On a real run of `storm.toml --quick` (3 racks off, one node paused) all 480 *lost* answers were excused.
With one of the three racks and the pause struck from the fault log, all 480 were reported.

That left a hole, which [the soak](campaigns.md) fell into: a fragment that repair adds and a fault takes
between two looks is never seen. But a dead node's arena can be read, and disturbs nobody. The lab now lists
it at every fault, and the fault excuses those fragments alone. This cuts both ways: a failed slot that had
no fragment used to be taken for a holder when the block was one short, which is just what a wrong trim
leaves. On the record of `tests/lab/runs/storm.toml` all 22 *lost* answers are excused; with two of the
four listings emptied, 11 blocks are reported.

**Why Porcupine gave up.** It tries a write first, and learns only at some overlapping read that it was
too early, and then again for every subset of the reads in between. The model now refuses to replace a
content, or an owner, until all the calls that saw it are placed, which every legal order does anyway.
The soak's 1,134 sessions took 32 s with 19 undecided, and now take 4 s with none. On 6,000 honest and 6,000
doctored random histories the old and the new model give the same verdicts.

The inspector speaks through a small C++ relay, `lab/check/programs`, and not through Python's protobuf: that
would have been one more dependency and a second copy of the framing. It shares the transport and the
message definitions with the system, and none of its reasoning.

## A second reading

Listing the victims' arenas had made the *lost* rule more lenient in one respect. A fragment that only a
listing showed, on a spare slot or an incoming holder, could excuse a block of which a look saw k fragments
on healthy nodes. Three doctored records passed that the older rule caught; they are now the last tests of
`test_victims.py`. The prunings of Porcupine and of the simulator's model were compared with their earlier
versions on random histories. Porcupine gave the same verdict on all 20,000, of which 4,391 were illegal.
Of 1.1 million answers, the model accepted none that it had refused, and refused 28 that it had accepted.

## Judging records, not indexes

[An hour's soak](campaigns.md) gave 7 false alarms in 1,348 *lost* answers. Six had one cause: the rule asked
what a look showed at the block's index, and the application had replaced the block by then. Now
`places.py` says which record a version is. Writes take records in the order of the log, so one that no
look saw lies between its neighbours that were seen, and the victims' arenas say what became of the records
there. For the six this left one record that fits, or a few that had all lost three fragments.

With one of the three faults taken out of that record, or its listing emptied, the very reads are flagged:
in 34 of 42 trials (seven reads, three faults, two ways). In the other 8 a power loss under a minute earlier had struck the same record, and no look had
seen it repaired. Without that too they are flagged, but for one where the emptied listing is of a node that was only cut off.

To compare the rules for unseen versions, blocks that a look did see were hidden one at a time, and
given a *lost* answer (a throwaway script, a sample from the moments of real verdicts):

| the hidden look showed | blocks | old rule excuses | new rule excuses |
|---|---|---|---|
| fewer than k, beyond the tolerance | 719 | 212 | 637 |
| k or more, within it | 1,354 | 181 | 172 |

So it is as strict in sum, but not case by case: 99 of the 172 are new, and 108 old ones are gone. In most
of those that were read, the right record had been struck three times and repaired in between, which only the
hidden look could tell. A first draft that counted damage of any age, and took any record that fits, let clearly more through. Compaction moves records
without a trace in the history, which can still cause a false alarm.

The first soak's unexplained *lost* is still flagged.

**A second reader** worked four of the seven out again from the raw files, and found three failed holders
for each. Three doctored records fooled the new rule, though; they are the last tests of `test_unseen.py`.
Damage of the last minute counted even when a look showed its other victims repaired. And a fitting record
that was within the tolerance was passed over if another extent had one beyond it. With both closed the soak's
record still passes. The trial again, with a larger sample:

| the hidden look showed | blocks | by index | by record | now |
|---|---|---|---|---|
| fewer than k, beyond the tolerance: excused | 1,511 | 536 | 1,165 | 1,130 |
| k or more, within it: excused | 2,718 | 722 | 408 | 260 |
| of those, not excused by index | | | 184 | 98 |

Of those 98, 70 had more failed nodes with a fragment than their class tolerates, and had kept a surplus or been
repaired at once. 17 had that many within the minute. In 7 a failed node had no listing, and 4 were mistaken for a neighbour.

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

**Trials,** on a soak made harsher for the purpose (three or four racks in every episode, 2 to 8 s of calm, seed 5, 420 s,
2,395 *lost* answers), with throwaway scripts. They changed the rule twice:

- The first draft gave the ledger's uncertainty to the system on both sides. For one round, a fragment that came or went was
  there and yet not serving, which excused a read with no fault at all. Turning good reads into *lost* ones showed it.
- It flagged 60 blocks of which repair had given up a silent holder. In each, faults had already destroyed so much that
  the holder could not have brought the block back. The rule now allows just that, and still reports a holder that could have.

| doctoring of that record | cases | reported |
|---|---|---|
| none | 2,395 | 0 |
| of a block with 7 slots serving and 3 failed, one failed holder's faults struck out | 3,648 | 3,648 |
| of such a block, one serving fragment trimmed 0.2 s before the faults | 8,512 | 8,290 |
| a good read turned into *lost* | 20,000 | 19,843 |

The trims that were not reported, as far as they were looked at, left 6 slots serving and 4 to 6 failed at another moment of the read. Of the
157 good reads, 123 fell into the 5 s that an outage is still allowed after its end. Of the rest a dozen were read, and all had
begun during an outage beyond the tolerance, and waited for its end.

Another such soak (seed 6) then passed with 2,950 *lost* answers. It showed one more hole: looks that are not steady
see gaps that are none, and in a long run every node has once lost its memory, so 100 answers were excused unexamined. Hence the ten at once. They pass when examined.

Records from before the ledger cannot be judged by this rule: every *lost* block in them is reported.

## A review of the ledger's rule

A reader who had not written it asked whether it is as strict as the rule of 24634cb. In sum it was far stricter.
Case by case it was not: scripted records got a wrong *lost* past it in these ways, each now closed, with a test.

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

Of the 178, 21 are by clients on a cut host, and 96 owe it to the 5 s after an outage. The other 61 overlapped an
outage that left fewer than k slots. The old rule reports 38 of the 178. For the soak's 55 that are not by cut clients,
31 of those 38 among them, the lab's separate listings of the victims show three holders out, as they do for 630 of its 632 real *lost* answers
so far. The other two had two holders cut off and one corrupt.

**Planted bugs,** in real runs of `tests/lab/runs/storm.toml` (10 s, faults at 4 s):

| the build | blocks answered *lost* | old rule reports | ledger reports |
|---|---|---|---|
| as it is | 79 | 0 | 0 |
| acknowledges bulk writes on 9 slots | 78 | 21 | 78 |
| trims one fragment too many | 293 | 175 | 289 |
| never reads slot 9 | 181 | 155 | 155 |

Those not reported had 3 or 4 failed holders and at most 7 serving. Two earlier attempts at the last bug gave no
answer that either rule reports, nor any with 8 slots serving.

**False alarms.** The tightened rule reports none of the 5,973 real *lost* answers of those soaks and of seed 6's. A first draft of the
comparison with looks did raise some on doctored reads: a new record's surplus can be shorter-lived than a round,
so only looks at records older than 5 s count. Then none of 7,258 records differs. A look with a stale manifest
called two demoted blocks critical, so looks settle only demotions that are in doubt. Of 2,944 promotions owed, all
were in the ledger with their promised number 0.1 s later but two, of which no fragment was left by then. No real
record had a *lost* resume, so that change is tried by scripted tests alone.

The deleted tests have equals, or were about guesses that are gone. Three had none, and are back.

## Lost resumes, and which extent they were about

**The problem.** With 12 of 24 racks frozen for 14 s during a storm, four real runs (the programs of 0.1.0; `storm.toml` once,
and three times with smaller sessions) gave 206 *lost* resumes, and the checker reported 66. Each was traced in
`catalog.jsonl`, and all 66 were false alarms: the open extent had 8 to 11 of its 15 slots frozen, so no majority
could answer. The rule took the open extent from the inspector's line nearest in time. The inspector looks only at a
session's first *lost* answer, so for an attempt at 12 s the nearest line was from just after the thaw. By then the
session had rolled to an extent with at most 3 slots on the frozen nodes. The same guess could excuse a wrong answer.

**The choice.** The run already records every manifest with its time, so the rule now reads the extent from there, and
[uses nothing from after the answer](../docs/testing/history.md#what-is-checked). An extent can be in use before etcd lists it, so
its first fragment in the ledger counts as its beginning too. The threshold, more than 3 failed slots, is the same.

To compare rules, *lost* resumes of up to 4 s were invented at random times in every session, with a throwaway script.
An answer counts as wrong if at most 3 slots had failed in the extent that etcd listed as open at its end.

| rule | wrong answers excused, in four records (8,054) | in all six (11,493) | right answers reported, in all six (5,067) |
|---|---|---|---|
| the nearest line of the inspector | 166 | 197 | 931 |
| also an extent sealed in the call's last 5 s, if it had no majority | 225 | not tried | not tried |
| only what was unsealed at the answer (chosen) | 0 | 0 | 5 |

The second was the first draft. It allowed for a reply from etcd that is slow to reach the caller, but it would have passed a
client that gives up without reading the manifest again, and no real answer needed it. In the 5 that remain, the ledger had
a fragment of the next extent up to 0.25 s before the watch on etcd told of the roll, so there the rule is right and the trial is not.

The six records are those four, and one each with the 12 racks cut off and powered off. The new rule reports none of their 3,753 *lost*
resumes by clients that were not cut off, each of which had at least 8 of 15 slots out. With faults struck from the log until only 3 were left,
it reports all 3,753, and the old rule 3,752. Extents that etcd does not list yet are tried by scripted records alone, in `test_log_ends.py`.

## Porcupine was skipped without anybody seeing it

Any failure of `go build` gave the verdict "skipped", which only the JSON report showed. The first freeze runs above had
all been skipped so, on a machine with Go: the lab judges a run from inside its network namespace, where the first build cannot fetch
Porcupine's module. A failed build is now an error, the lab builds before it starts, and its summary has the verdict.
Debian 12's Go 1.19 builds it from an empty cache.
