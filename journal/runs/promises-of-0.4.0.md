# The independent check of 0.4.0's promises

**On the release's code, 916,855 calls under 1,003 faults showed no lost write and no wrong answer. The checker flagged two calls, and neither was a fault of the product.**
Earlier runs and stories found three lesser faults, which are cured. A model that wrote none of the product made the check, with real processes in network namespaces on one machine.
The machine's load was between 30 and 170, so speed was not judged. All figures are measured. The programs are not in the repository.

## The method

The list has 194 promises, from the brief and the documents. Four client processes compete for sessions while nodes, links, etcd and the clients themselves fail. Each call is recorded
before it starts and after it ends. A checker that shares nothing with the project's own demands that each session is linearizable, and that each error is justified.

It now also judges commits, claims, generations, labels, searches by owner, followers, snapshots, rewinds and forks. A power cut no longer excuses a fence or a recovery.
Its own test has 20 records that must pass, and 59 planted faults that must not. It also falsifies real records, and caught all 160 of those in the last run.

## The last run

It ran on 6b11b9f3 and aca677c9, which have the same product code. Most scenes had 90 s of faults. There were 41 runs of 35 scenes, of which 13 had disks and 31 had forks.

| Seed | Nodes | Scenes |
|---|---|---|
| 754505 | With forks | storm, tight, chaos, claims, trees, waves, beyond, final, secure, rollback, recover, etcd |
| 205828 | With disks and forks | cold, disks, heirs, chaos, races, renew, drafts |
| 841198 | Plain | links, commands, ack, status, stop, few, stale, ttl, memory, stranger |
| 524985 | With disks and forks | trees, claims, rollback, final, small, etcd |
| 781856 | With forks | splits, quota, nospace, outage, zones, pauses |

The calls include 80,645 commits, 41,059 resumes and claims, 15,152 waits of followers, 5,892 snapshots, 2,639 rewinds and 1,588 searches. The faults include 371 pauses, 187 partitions,
142 kills, 120 power cuts, 26 returns with old memory and 9 rollbacks of etcd. The scenes put 106 of the promises at stake, and for many of those they try only one sentence.

| Flag | What happened | Verdict |
|---|---|---|
| An owner's stream had bytes that no state allowed (15 lines for one call) | The bytes were that owner's latest. An earlier claim had won at 12 blocks, and took 1.1 s to return. By then this owner had overtaken it, and its fenced handle showed the later length of 13. So the checker put the two owners in the wrong order | The checker was wrong. Such a claim's length must now be one that the session had during the call, under it or a later generation. The same record then passed. The guarantees now mention that length |
| A `rewind` timed out while etcd had no majority | `keep_last` had dropped its snapshot 50 ms earlier. Only a majority can say *not found* | Allowed. The checker still flags it |

## Earlier runs

| Build | Load | Runs | Calls | Faults | Flags |
|---|---|--:|--:|--:|--:|
| 11f5197d | That of 39d4699b's check | 10 | 517,764 | 318 | 0 |
| 11f5197d | Two short trials of the new load | 3 | 49,941 | 58 | 12 |
| 11f5197d, 6e3842a3 and 02083f9d | The new one | 49 | 797,343 | 963 | 7 |

| Flags | What was seen | Cause |
|--:|---|---|
| 1 | A commit failed at once, after a snapshot had timed out | **The product:** H2002, below |
| 11 | Clients ended with an exception | A mistake in the recording client |
| 1 | `rm --lost` seemed to have deleted too much | The scene. Its load had deleted those parents |
| 3 | `owned_by` was *unavailable* | Seven racks were dead and not forgotten. The guarantees allow that from five on, even after repair |
| 1 | A snapshot failed early | It was queued behind a commit with a timeout of 4 ms |
| 1 | A claim was *in doubt* early | Its session was deleted during the call, as the guarantees allow |
| 1 | A follower was *unavailable* after 3 s | It had asked to wait 0.3 s, so its deadline was 2.3 s. Its process hardly ran meanwhile |

The last four became narrow allowances, each with planted faults in the checker's test. Another tester read them and that for overtaken claims, and one was narrowed as a result.

Two scenes start a node that has lost its data and was not forgotten. [They had been given `--replace`](independent-tests-of-forks.md#the-check-of-the-promises), but that edit was not kept, so it was written again.
The node must now first refuse to start with code 6, and has the flag only until the cluster is whole. The other tester found that stricter than before.

## The finds

None was in a release.

| Bug | What happened | Outcome |
|---|---|---|
| [W2000](../bugs/libraries/bug-W2000-the-server-stayed-lost.md) | Over HTTP, a caller was told *lost* for as long as it kept asking, although its session had been recovered, replaced or made anew | Cured: the three stories pass |
| H2001 | Over HTTP, 2 of 417 *fenced* answers named no owner and no generation | Cured: 0 of 214, in one run |
| [H2002](../bugs/libraries/bug-H2002-a-snapshots-two-timers.md) | After an owner's snapshot had timed out, its next write failed too, in 270 of 664 cases with timeouts of 1 to 3 ms | Cured: 0 of 1,047 |

In the library, an owner's handle that has been told *lost* goes on saying so after a recovery. Only the server was changed.

## Stories

| Trial | Result |
|---|---|
| Five random trees of forks against a model, through Python, C, C's queue, two HTTP servers and the program. About 2,700 steps drew snapshots, forks, rewinds, drops, deletions, expiries, exports and imports. Between them came 104 events, two in a row: three dead racks, a power cut or crash of everything, or a restart of the servers | Right. All memory and keys came back |
| Six rivals that follow the guide on two servers, which are killed and paused while nodes fail | Each of 7,504 acknowledged appends was there once, in the order of the generations |
| A mirror that follows a fork over HTTP, through rewinds, its parent's deletion and two power cuts. An upload of 60 MiB whose server dies ten times | Right |
| Stale callers that rewind, take snapshots or release, on warm and restarted servers | Fenced, with no effect |
| Readers that make 160 forks while the owner overwrites, rewinds and is taken over. Then a power cut, the parent's deletion and three racks | Right |
| After L1853's cure, five stories of a parent without its end or its majority, on 9, 17 and 20 racks. Four went on to three more waves of failures | Every shared block was kept. A first try on nine racks had wiped five of a block's seven holders, and got *lost*, rightly |
| 240 owners that go on with a read-only token, and are then deposed | None read again. 55 were told *denied* in place of *fenced*, which the page on security gives for a session that has moved |

## As a new user

From a clean clone of d9c35fbb, `make demo` and `make dist` worked. The README's example, every step of the tutorial, and the guides on failing over, following, forks and HTTP then ran outside the checkout,
once from the wheel and once from `pip install git+file://...`. The guide on checkpoints ran from the wheel, with NumPy added. The machine was no fresh system, and its compiler cache was warm.

## Not checked

- Latency, upgrades, the adapters, Kubernetes, relays among several hosts, and the wheel on a bare system.
- Drives that lose unflushed pages had only the scene `disks`. The other disks were plain folders.
- The scenes `lame`, `crawl`, `flood`, `starve` and `flicker` did not run. `heavy`, `flap`, `verdicts` and `overload` ran only on earlier builds.
- Three tests that 39d4699b had loosened were read, and are still so. One excuses H907, one a block that a late trim takes, and the rollbacks' helpers add `--without-newer-nodes` when a first try asks for it.
  The rest of those, with more memory, a lower cap or fewer races, were not read.
