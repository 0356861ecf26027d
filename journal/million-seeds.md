# A million seeds

**None of a million seeds gave a wrong, stale or reordered byte.** 23 failed in other ways, of which eleven were false
alarms.

All figures are simulated. A seed takes about 0.13 s of one core. The ranges ran on rented machines, each on the code with the
cures for the range before it. A seed means the same run only for the same code, so every cure has a scenario, which
[bugs](bugs.md) names.

| seeds | failed | what they found |
|---|--:|---|
| 100,000 from 10,000,000 | 22 | late creates and lost hints ([stale-extents](stale-extents.md)); stewards that undid each other's rolls; no room for a vote; one mistake of the check |
| 200,000 from 11,000,000 | 7 | a write that failed for sure and had been read; a trim that counted on a corrupt fragment; a crash of a steward; a write that was sent again for ever; no room for a vote; an impatient `recover` |
| 1,000,000 from 20,000,000 | 23 | below. They were 48,805 simulated hours, and none gave a wrong, stale or reordered byte |

## The 23 failures of the million

Five causes were mended afterwards, and the million has not been run again since. Seeds in brackets were put in their
row by their message or their list of faults, and were not traced. The other eleven failures were false alarms, and
[the checks have been mended](#mending-the-checks) for them.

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

## The traces

Times are seconds of the run, at commit 5ba1cc6. [Limits](../docs/limits.md) has what follows for users.

### The system was at fault

**20427096** lost a bulk block within the tolerance. The first guess, a flipped bit, was wrong: the bits were flipped by
3.3, and the block was stored at 8.7. Two of its extent's 14 holders had stopped cleanly before that, and never
returned. During their grace, repair counted on them for fragments that they never had, and rebuilt none of the block's
10. Three nodes were wiped, at 10.9, 13.5 and 18.7, each when the last was ready. This is the bug of 20972523. With that
cure alone applied, the first node stays unready until 227.9, and the seed passes.

**20645740.** A resume timed out after 10 s, in which 63 others succeeded. After each backoff it tried once, with a
ballot above the one that it had seen before the pause, and was refused again. A new resume had two tries in a row.
Ballots from the wall clock have since made this rarer, but it still happened to a client whose clock was behind its
rivals'. A resume now has two tries after each backoff.

**20034280.** Three of an extent's five nodes were full, and both nodes of one of the five racks were down. A new extent
needs five racks at a tolerance of 2, so the write timed out. *Unavailable* is the right code, because nothing showed
that the cluster as a whole was full. The message blamed etcd, and now gives the gateway's reason. The check knows that
such a write waits for etcd, but not that it waits for racks.

### The faults exceeded the tolerance

The check forgives a round's faults once it believes that repair has caught up. In most of these it believed so wrongly.

**20593956** has k = 2, and bulk blocks tolerate one rack. The block had four fragments, of which node 1's was corrupt
from 50.0. The check found the three intact ones that it wants, and forgave the flip at 84.2. Node 4 was wiped at 87.8,
and the steward still counted three. Node 7 was wiped at 89.6, and its rebuild found the corruption at 89.8. The
guarantee counts a rack with a corrupt fragment as lost until that is found, so two racks were out. The scrubber had not
found it because it waits about 30 s after a start, and node 1 restarted at 52, 71 and 85. Verifying every fragment
before a node is ready would prevent this, but each reboot would then have all holders of its sessions read all their
fragments of them. That was not tried.

**20880228** tolerates two racks, and four of the open extent's six slots lost their votes. The extent had been closed
before, but etcd was full and had not recorded the roll. An open was told *lost* at 15.878, and the owner's seal
committed at 15.883, after which the session needed that extent's votes no longer. The check then waited for a report of
a loss that had ended. The answer was justified, but it advises `salvage` where a second try would have worked.

**The four owners that repeat *lost*** were ended by that error in the first round, and an ended handle repeats its
error for good. The check judges each repetition by the faults of the round in which it is given.

| seed | first *lost* | votes lost in the open extent | tolerance | afterwards |
|---|--:|---|--:|---|
| 20042919 | 3.6 | all | 2 | the session was deleted, and its name used again |
| 20304392 | 6.2 | all | 3 | the session was deleted |
| 20276058 | 11.7 | 2 of 3 | 1 | a late seal brought the session back, as in 20880228 |
| 20664354 | 7.4 | 4 of 6 | 2 | the same |

**Three seeds were first put down to late creates,** which is true only of the last.

- 20325092 tolerates two racks. Two holders of the open extent died by 2.8. The check waived redundancy at 4.8, because
  a node was more than half full, and forgave the deaths at 6.9, when none was. The extent still named both. Two more of
  its seven slots lost their votes, at 7.4 and 9.2.
- 20457749 tolerates one rack. A successor was reserved at 3.4, and one of its three nodes died at 4.4. The check
  examined the open extent at 5.7, and the steward finished the roll at 5.9, since two slots suffice for a critical
  write. A second node was wiped at 7.6, before the next roll.
- 20745670 tolerates one rack. A create's extent was prepared at 13.1, and one of its four nodes was wiped at 14.4. The
  check found no session, and forgave that. The create committed at 35.5, etcd was full from 35.6, and a second node was
  wiped at 46.3, before the extent had been left.

### The check's mistake

**20260702.** The session's one remaining slot names a node that was wiped, started under a new id at 18.2, and died at
20.7 before it had registered. So the old id stayed a member that is down. The sweeper reported the session and kept
it, as the guarantee says, until somebody forgets that member. The check looks for the machine's new id in the manifest,
does not find it, and so expects the session to expire.

## Mending the checks

A campaign whose failures may be false alarms has to be traced seed by seed, so each of these got a cure. The seeds
themselves no longer replay. `tests/scenarios/checks_test.cc` arranges their situations instead, most of them beside a
case that must still be a violation.

| false alarm | what the check does now | the simpler cure, and why not |
|---|---|---|
| A corrupt fragment and a reboot | It waits until every node has noticed its damage, and fails if that takes two minutes | Never forgiving a flipped bit would excuse a rack for the rest of the run |
| Redundancy was waived, and the faults were forgiven later | It looks at every session again, and forgives only if that look was not waived | |
| An extent began without a node whose failure was forgiven | That failure counts again, for that session's votes alone, until the session is next seen whole | Waiting for late creates and reserved successors would keep them out of the next round, where they have found bugs |
| An owner repeats *lost* | Each owner is asked once before the faults are forgiven. Only its first *lost* is judged | Judging a handle by all faults since it was made would excuse an owner that was healthy after its round |
| A *lost* that passed | If nobody has reported the loss after a minute, the session must open | Asking throughout the minute could be what makes a node notice |
| A write on full nodes, with a rack down | It may time out if fewer racks were within reach than a new extent needs | |
| A member whose successor never registered | The machine also counts under the id that etcd has for its name | |

The second and the fifth have no scenario of their own.
