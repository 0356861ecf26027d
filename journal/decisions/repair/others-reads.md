# What other sessions' reads wait for during a repair

**Problem.** In power-fast, reads in the worst 5 s took 2.78 times their usual p99, against a promise of 2, and repair took 9.8 s. Every faster repair seemed to make the reads worse, and so did none at all.
So we traced each slow read: when it was due, began, was confirmed and ended, and where its last piece had waited.

All runs are measured with TLS on 32 cores that ran nothing else. Those of the trace were cut to 12 or 16 s, and read nothing back. The usual p99 is about 6 ms, and five seconds hold 2,300 reads, so 23 slow ones decide.

## Three groups, of which repair's is the mildest

| After the failure | Reads over 1.5 times the usual p99 | They take, ms | What they wait for |
|---|--:|--:|---|
| 0 to 0.2 s | 23 to 57 | up to 33 | A hedge around a dead holder, while twelve resumes use the whole machine ([H7](../../bugs/flow/bug-H7-others-latency.md)) |
| 1 to 2.8 s | 10 to 21 | 23 to 55 | One client process at a time stands still |
| While repair runs at full speed | 15 to 45 | mostly 10 to 14 | The way from the holder, on which the reader's host also receives repair's bytes |

**With repair paused, the worst 5 s were still 2.35 times the usual.** So the ratio had never measured repair's share of the thread, by which we had chosen a fifth. A faster repair only put all three groups into the same five seconds.

The second group begins when clients try another path to the dead nodes. We infer that those dials take a process past 64 descriptors, at which the kernel stops it to double its table, as it once did to the nodes.
In a smaller run, 13 of 24 clients had a table of 64, and two outgrew it after the failure.
**A client now reserves its table too,** once in a process, on a thread of its own. So a cold resume does not wait for it, and it costs the kernel at most 64 KiB.

## Repair's own part

These are the reads of the two seconds in which the bytes move, one run for each figure. The p90 is 4 ms before the failure.

| Beside reads | Ends after, s | Over its wire time | Reads' p90, ms | Their p99, ms |
|---|--:|--:|--:|--:|
| A fifth of the thread, as before | 11.3 | 27 | 4.8, 5.4 | 7.0, 9.1 |
| Half | 5.0, 5.4 | 7.5, 7.7 | 7.2, 7.5 | 12.2, 13.6 |
| Three quarters, seven runs | 5.1 to 5.7 | 6.3 to 7.3 | 7.4 to 8.3 | 11.5 to 14.7 |
| That, with two fetches at once in place of four | 5.3 | 7.9 | 7.7 | 11.3 |
| The whole thread, and a window of 2 MiB, 1 MiB, 512 KiB | 5.3, 5.1, 5.4 | 7.0, 7.9, 7.4 | 7.3, 7.2, 6.5 | 13.4, 11.7, 11.3 |
| The whole thread, and one fetch at a time | 5.3 | 8.0 | 6.4 | 9.8 |
| [A mover](mover.md), and three quarters | 5.2 | 6.7 | 7.4 | 11.5 |

**The bytes in flight matter, and the thread does not.** A read's wait in its holder hardly changed in any row. So the fifth is gone, with all that the scheduler kept for it, and **a node that serves reads fetches 2 MB at a time.**
A fetch stops counting after 20 ms, so slow links, busy hosts and silent sources still get four at once. A fixed window would have slowed all of those.

The rest is the machine's. Repair's 8.4 GB take some 30 s of processor time, so at this speed 22 of the 32 cores are busy, and all threads run more slowly. The profile is flat, and cipher, checksums, coding and copies are a fifth of it.

## Thousands of idle sessions

There the slow reads came with the rolls, and not with the bytes: their p90 was 6.5 ms against 2.7. Half the pace of passes still left 5.3. Some fifty rolls share a transaction, so they end together, and each node then gets about 45 hints
at once, which take 3 ms (reasoned). **A hint of a manifest with several extents is now idle work.**

## The three changes together

**In power-fast, reads in the worst 5 s now take 2.0 to 2.2 times their usual p99, which still misses the promise of 2 and the workload's bound of 1.5.** These runs had all three changes and the trace, in a build shortly before the release.
None had a failed call, a violation or a lost block.

| Whole runs | Reads in the worst 5 s, over the usual | Reads during repair | Appends during repair | Repair ends after, s | Over its wire time |
|---|--:|--:|--:|--:|--:|
| power-fast, three runs | 2.17, 2.09, 2.00 | 1.97, 2.07, 1.95 | 3.43, 1.95, 2.12 | 5.5, 5.3, 5.4 | 6.5, 7.9, 7.4 |
| Its bounds | 1.5 | 1.2 | 1.5 | 6 | 6 |
| power, one run | 1.38 | 1.27 | 1.28 | 11.7 | 3.2 |
| idle-thousands, one run | 2.79 | 2.46 | | 49 | |

So power-fast meets its bound on the end of repair, and misses the other four. Power meets all of its bounds. Idle-thousands misses the one on reads, which is 1.3, and is over the promise too.
Its slow reads come just after the failure, as the repair starts, and again with the rolls. Their p90 there is still 5.6 ms, so the idle hints gained little. [A later trace](stalls.md) found four further causes.

The runs of power-fast below were cut to 11.5 s, with the failure at 5 s. There is one for each row.

| Change | Reads in the worst 5 s, over the usual | Repair ends after, s |
|---|--:|--:|
| None | 2.38 | 4.7 |
| Clients do not reserve their tables | 3.17 | 5.1 |
| No limit on the bytes in flight | 1.73 | 5.1 |
| 35% of the thread | 2.13 | Not within the run |
| None, and cut to 7 s | 2.15 | Not within the run |

**Only the reserved table shows a gain by itself.** Without it the second group is back, with reads of 24 to 45 ms. The limit of 2 MB shows none: the run without it was the best of all, with 20 reads in the first group where the unchanged one had 49.
While the bytes moved, its reads' p90 was 7.7 to 8.3 ms, against 6.7 to 7.3 with the limit, and their p99 was the same. One run each cannot settle whether the limit is worth keeping.

## What lost

- **A stream that opens more slowly.** Simulated resumes overshoot to 8 to 12 MiB, where 3 would do. With growth of at most 1.5 times beyond 512 KiB, the worst 5 s fell from 1.53 to 2.26 down to 1.29 to 1.77 (simulated, four seeds).
  On real processes the first group had 23 to 57 reads with it in eleven runs, and 25 to 50 without it in three.
- **A shorter wait for a group of changes** would also spread the hints, but costs etcd ten times the transactions (reasoned).
