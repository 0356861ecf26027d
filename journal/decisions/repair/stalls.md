# What stops a node's thread while thousands of sessions are repaired

**Problem.** In idle-thousands, other sessions' reads took 2.5 times their usual p99 during repair, and 2.8 times in the worst 5 s. The promise is 2, and the workload's bound 1.3. An earlier build had 1.5.

**A wrong guess.** We suspected `733471ed`, which gave repair's bytes three quarters of the thread in place of a fifth. But this repair writes only 0.25 GB, and its passes kept their fifth.
[The slow reads](others-reads.md#thousands-of-idle-sessions) came at its start and with its rolls, which that limit had hardly covered. We did not time that commit against its parent, and why the earlier run had 1.5 is not known.

So we recorded every event that took a node's thread more than 0.4 ms of processor time, beside a profile. Processor time can be measured on a busy machine, where latency cannot.

## Four causes

| What held the thread | For how long, with 7,000 sessions on 22 nodes | The mend |
|---|---|---|
| Each request for a node's status walked all its slots, to sum their headers and indexes. The lab asks four times a second, as any monitor would now and then | 1.4 ms before the failure, and up to 3 ms once the rolls had doubled the slots | The store keeps both sums |
| Stewards were chosen anew for 256 sessions in an event, on all nodes at once | About 20 events of 3.5 ms in a row | An event ends after 200 µs |
| Each change of the members parsed every shelved manifest a second time, in search of cold votes | Part of two or three events of 8 to 13 ms | Nothing is parsed if no holder has such votes |
| Some fifty rolls shared a transaction, and all sent their next requests when it returned | About 100 requests for each node at once (reasoned) | The clerk answers them as far apart as they arrived |

**The first three together** were measured with 3,500 sessions, in one run each on a busy machine. In the two seconds in which the failure was noticed, the 19 nodes had 193 events of over 2 ms without the first two mends, and 24 with them.
The third mend was in both runs, and its gain was not measured. Neither was the first's by itself.

**The last by itself** is simulated, with one seed. The simulator charges for messages, and not for the three causes above.

| | Reads' p99 in each 2 s of the rolls, ms | In the worst 5 s, over the usual | Repair ends after, s |
|---|--:|--:|--:|
| A group's changes end together | 2.7 to 3.9 | 1.47 | 27.5 |
| Each caller waits out its 200 ms | 2.3 to 2.7 | 1.32 | 27.75 |
| **The clerk keeps their distances** | 2.4 to 2.5 | 1.32 | 27.75 |

The second row is simpler, but it lost. With 16 passes at once and two writes for a roll, it holds every steward to 40 rolls a second, however quickly the groups fill (reasoned).
With the third, no change waits longer than its group's first did before. The repair of 200,000 sessions was not timed again with it.

## Runs on a starved host

These had TLS and 32 virtual cores to themselves, and read nothing back. But the host was short of processors, and the last column shows for how long the cores waited for it. **That decides more than any variant does, so these runs choose none.**
There is one run for each row, and none had a violation or a failed call. The commit "Resume before the failure too on eight cores" has the knobs and the trace.

| idle-thousands | Usual p99, ms | Reads during repair, over that | In the worst 5 s | In the 5 s after the failure's first 0.6 | Resumes' p99, ms | Ends after, s | Waited, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| All mends | 4.9 | 4.02 | 4.68 | 1.77 | 54 | 48 | 289 |
| Only the third, and cut to 38 s | 6.3 | 2.19 | 4.06 | 2.19 | 33 | Not awaited | 129 |
| All, with 12% for passes, and a yield of the core after each turn | 8.7 | 2.02 | 2.31 | 2.29 | 26 | Not awaited | 58 |
| All, on eight cores, and cut to 27 s | 18.3 | 0.48 | 1.40 | 1.11 | 59 | Not awaited | 1 |

The first row is the worst, and its slow reads came late, where even their median rose from 2 to 9 ms. Passes had a tenth of a thread or less for much of that time, so we put it down to the host, which we cannot prove.
In every row the load ended before most rolls began, so the fourth mend was hardly tried. The last row's usual p99 is that of a slow first four seconds, and the next four had 3.7 ms. So its ratios say little.

**On eight cores a resume took a median of 16 to 17 ms during repair, and 17 to 18 before the failure.** The bound is twice as long. Those resumes met the scans and the rebuilding, but no rolls.

| power-fast, cut to 11.5 s | Usual p99, ms | Worst 5 s, over that | Without the first 0.6 s | Reads over twice the usual: in the first 0.5 s, and later | Ends after, s | Over its wire time | Waited, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| As merged | 7.9 | 1.84 | 1.50 | 10, 4 | 6.2 | 10.5 | 34 |
| A yield of the core after each turn of repair | 7.3 | 3.13 | 3.11 | 19, 179 | Not within the run | | 77 |
| That, with half the thread | 6.6 | 2.15 | 1.55 | 23, 7 | 5.7 | 9.5 | 14 |
| A window of at most 512 KiB | 10.3 | 2.19 | 1.90 | 22, 23 | 6.8 | 13.0 | 73 |
| That, with a yield after resumes' turns too | 10.1 | 1.92 | 1.42 | 11, 3 | 6.8 | 12.0 | 67 |
| No limit on the bytes in flight | 9.4 | 2.36 | 1.90 | 23, 17 | 6.5 | 11.9 | 68 |

The row with the window and both yields deserves a run on a quiet host.

## What stands in the way of each bound

| Bound | What stands in its way |
|---|---|
| power-fast: reads within 1.5 times the usual | The half second in which twelve resumes use all cores ([H7](../../bugs/flow/bug-H7-others-latency.md)). It has 10 to 23 reads of over twice the usual p99, and about 20 decide a window. Resumes would have to leave cores idle. Without it, the two runs that waited least had 1.50 and 1.55 |
| power-fast: 6 times the wire time | Repair's 30 s of processor time, in a flat profile. To end within 1.9 s it needs 16 cores all the while, beside the load, and any faster repair slows the reads. The lab's samples also add about 0.25 s to the span |
| idle-thousands: reads within 1.3 times the usual | The p99 of a quiet second is under 4 ms, so 1.2 ms more misses it. A step of a roll sends up to 15 messages in one event of 0.4 to 1 ms. Each change of the members still takes one event of 6 ms for 3,500 sessions, because a steward must doubt its sessions before it answers again. And the orphan sweeper parses 100 manifests in an event of 3 ms, which also raises the usual p99 in a run's first seconds |
| A lone small session in 100 requests | It takes 137, and one among many 99 (simulated). [It rolls first and moves its slots](cheap-repair.md), so that its readers need not decode. Spare slots would only put those requests off |
| zone-comes-back | Nothing that we know of. It has had one run, with 26 ms against 45 |

**Repair gives way to resumes even on 32 cores.** Passes get 1% beside resumes if the thread has under three quarters of a core. That applied to 1,800 to 2,300 steps in each run of idle-thousands on 32 cores, so five resumes a second
put the last rebuilt byte at 32 to 39 s after the failure, where an earlier build had 11.6. It probably also explains the end after 49 s on a quiet host, in place of 26. A thread that runs for only 50 µs at a time has such a share if it takes 17 µs to wake (reasoned).
We left the rule, because [a storm among 200,000 sessions](../../runs/power-cut-with-cold-votes.md) needs it, and we could not time that again. Blocks without a margin are exempt from it.

## Two reports that were no faults of the system

**Blocks that are *lost for now* in the simulated flap-network.** Three seeds had 16 to 31 such answers each, about 9 to 12 blocks. All went to a client in the rack that was cut off, 0.3 to 0.5 s after its link came back, and all but one of the reads had begun
during the cut. No block was lost. The guarantees allow that error for 20 s after a partition, and the checker of real runs accepts it from such a client. The simulator's count of `blocks_lost_within_tolerance` makes no such
exception, so the simulated workload misses that bound. We left the count as it is.

**A lost session that did not expire after nodes were renamed.** In the seed that showed it again, three of the session's six holders had joined anew under other names, with k = 3, and nobody had forgotten the old ones. A silent member
may still have its slots, so the session was reported and kept, [as designed](../lifetime/orphans.md). The campaign's operator now forgets the old names, as the manual tells it to. The first report's seed was not kept.
