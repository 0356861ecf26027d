# The bounds of claims, forks and HTTP

**Failing over, following and forks meet most of their bounds. A resume over HTTP, one client's 8,192 forks and the hot base do not.** All figures are measured with TLS, unless they say otherwise.
*Quiet* is one run on 32 otherwise idle virtual cores, with 20 nodes (30 for the standby), just before 0.4.0. *Busy* is a shared machine. The scripts are in `bench/python` and `bench/http`.

## Claims, commits and following

| Bound | Figure | |
|---|---|---|
| 15 sessions among 200,000 work again within 300 ms, with three racks down | 48 ms, and 59 at worst, in 20 rounds (quiet). 31 and 39 ms with all racks | met |
| One of 50 rival claims wins | In all 20 rounds, within 27 ms (quiet) | met |
| A stale claim costs the owner no call | `test_stale_claims_cost_the_owner_no_call` | met |
| A thousand kills tear no commit | [None of 1,188](../decisions/log/commits.md#tests) | met |
| A commit costs at most 1.2 batches | [0.70 to 1.06](../decisions/log/commits.md#what-it-costs), and once 1.21 in a shorter run (busy) | met |
| A follower sees an append within 20 ms at p99 | 2.0 to 2.8 ms (quiet) | met |
| 1,000 idle followers cost under 0.2 cores | [0.10 with timeouts of 10 s, and 0.51 with 1 s](../decisions/log/following.md#idle-followers) (busy) | met; **missed** with 1 s |
| 500 followers leave the owner half of its rate | 823 to 847 of 1,013 appends a second (quiet). They see an append after 0.35 s, and 0.87 at p99. At a load of 120, the owner kept 19 to 37% | met when quiet |
| A standby has 4 GiB working within 40 ms | 23 ms (quiet). [Earlier runs](where-the-time-goes.md#the-bounds) took 41 and 24 | met in two of three |

## Forks

| Bound | Figure | |
|---|---|---|
| A snapshot and a fork take about as long as a create | 0.5 and 1.06 times, for one block and for 500 MiB (quiet). But see [long tables](#through-each-interface) | met |
| 8,192 forks of 512 snapshots work within 10 s | 11.1 s through one client, and 6.4 s through four (quiet) | **missed** with one; met with four |
| Snapshots a second, for one etcd of one member | 3,300 through one client, and 4,600 through four (quiet). etcd may carry more, since only these two loads were tried | |
| 1,000 children of 500 MiB take under 1 GiB, and give it back | 769 MiB, and nothing 1 s after the last had gone (busy) | met |
| A child at depth 30 resumes within twice the time | From a new client, 1.22 times for 248 MiB and 1.95 for 2 MiB (quiet). With open connections, [2.7 for 2 MiB](../decisions/lifetime/forks-in-the-client.md#depth-30) (busy) | met; **missed** when tiny and warm |
| The hot base takes at most 1.25 times the ideal, on real processes | The lab plays forks only in the simulator, [which gives 1.5](../decisions/lifetime/hot-base.md) | **not measured** |
| 4,000 children of 4 GiB take at most 3.5 times one's wire time (simulated) | At p99, 3.0 for 280 of 4 GiB, and 5.7 for 3,940 of 512 MiB. The full size ran out of the 11 GB that it was given, as its nodes started | **not measured** |
| Sessions that are not forkable are no slower | See below | met, but for deletions in a crowd |
| The races have tests, and an independent attempt to lose a shared block has failed | `tests/scenarios/forks` has 99 tests, which were not matched with the races one by one. [The attempt](independent-tests-of-forks.md) failed within the tolerance, and found L1853 beyond it | met within the tolerance |

`plain_sessions.py` ran once for each release (quiet). A create includes an append, and a resume a read and an append.

| 39d4699b, and now | ms for each | Messages to nodes | The nodes' processor time, ms |
|---|--:|--:|--:|
| A create | 6.8, 6.0 | 101, 101 | 8.9, 8.3 |
| A resume | 5.4, 4.4 | 117, 79 | 8.3, 6.1 |
| A deletion | 6.0, 5.3 | 146, 98 | 9.6, 8.4 |
| Creates, 128 at once | 1.56, 0.55 | 97, 98 | 5.8, 4.7 |
| Resumes, 128 at once | 1.43, 1.25 | 125, 86 | 4.4, 2.9 |
| Deletions, 128 at once | 0.48, **0.89** | 53, **90** | 1.8, **5.2** |

The last three rows add up to 275 and 274 messages. So the stewards' first visits probably fell among the resumes in one run, and among the deletions in the other (reasoned).
In two busy pairs of runs, such deletions took 50 messages then, and 52 and 53 now. There, resumes in a crowd took the nodes 3.3 and 3.8 ms then, and 4.4 and 4.9 now.

So forks have added no message to a create on 20 nodes. [Its rise from 54 to 73 requests](../decisions/membership/sparing-etcd.md) on 200 nodes was not measured again.

## HTTP and the engines

| Bound | Figure | |
|---|---|---|
| An append takes at most 0.5 ms more | 0.34 ms more than the library through Python (quiet) | met |
| A resume of 1 GiB takes at most 1.5 times as long | 386 ms beside 149, or 2.6 times (quiet) | **missed** |
| 12,000 resumes outlast a stall, with under 100 threads | [From Node.js and from Go](../decisions/libraries/http.md#figures) (busy) | met |
| Two real engines go through ten versions | [On a CPU](../decisions/engines/training.md) | met |
| H1019 to H1022 no longer show | The five tests of `make test-kubernetes` pass. The engines' bugs have tests in the repository, but their first reproductions were not run again | met by those tests |

- **LMCache's extra copy stays.** It is the cure of [W611](../bugs/engines/bug-W611-lmcache-reused-memory.md): LMCache takes memory back without telling the adapter, and a transfer cannot be withdrawn.
- **No GPU was to be had.** `bench/gpu/restore_or_recompute.py` has run only on a CPU.

## What was tried

- **Closing a handle waited three times for the client's thread,** and so stopped asyncio's loop for three of that thread's turns. The label and the generation now come from a copy, and closing an idle handle does not wait.
  The thread was at work for 55% of 4,096 forks before, and for 60 and 85% in two runs after (busy). The change was not timed by itself on a quiet machine. The earlier 22 to 30 s were on a host that was short of cores.
  That thread is now the limit, with about 1 ms for a fork, its read and its append. Its profile is flat, with a fifth in the allocator.
- **A Unix socket's buffer of 4 MiB in place of 1** took the resume over HTTP from 386 to 352 ms (quiet). That still misses, and every slow caller could hold that much more, so it was not kept.
  The kernel copies each byte once for the server and once for the caller, and the server's thread alone needs 0.2 s. Meeting the bound would take shared memory, or several threads and connections (reasoned).
- **The shared table** of [the trial](../decisions/lifetime/forks-in-the-client.md#one-table-for-a-base) cannot help the 8,192 forks, whose bases have one block (reasoned). It is not merged.

## Through each interface

Commits, following, snapshots, forks, rewinds and claims were timed once through Python, and where they exist there through HTTP and the program (busy). The sessions had 7 blocks of 900 bytes, 13,000 named ones of 700, 150,000 of 90, and 90 of 3.3 MB.
C and C++ were not timed.

| Gap | Figure | Outcome |
|---|---|---|
| A repeated commit over HTTP read its blocks back one at a time | 5.2 s for 13,000 blocks, where the commit took 0.19 | **Mended:** 0.08 s, in batches |
| A child's first write waits for its base's headers | 13 ms for 7 blocks, 27 for 13,000, and 150 for 150,000, which are too many to be cached | Left |
| Each read of a snapshot over HTTP opens it anew | 4 ms for 7 blocks, and 77 for 150,000 | Left |
