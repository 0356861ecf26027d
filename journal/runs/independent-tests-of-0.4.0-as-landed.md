# Independent tests of 0.4.0 as it landed

**Three testers found 24 bugs, five of which lose data. Most need no fault, and most lie where snapshots, forks or HTTP meet an older mechanism.**
Each was a model that wrote none of the product, and had about an hour. They ran the unchanged programs of `948a51a3` as separate processes, on three cores each
of an overloaded machine, so speed was not judged. Each find was repeated, and passes with its trigger left out. Their loads are not in the repository.

## The finds

Each has an entry under [its area](../README.md), which says whether it is open.

| Part | Lost data | Wrong answers | Others |
|---|---|---|---|
| The core | L4000, L4001, L4007 | | H4002, H4004, H4005, H4006, H4008 |
| Clients and tools | L4044 | W4040, W4041, W4043, W4045, W4047, W4048 | H4042, H4046, H4049 |
| The record of clients' requests | L4021, and L4000 again | W4024, W4025, W4026 | H4022, H4023 |

The known W1570 also turned out to need no load: with `max_concurrency`, it shows every time.

## What held

| Trial | Size |
|---|---|
| Trees of forks against a model | 9,300 operations, 6,800 of them under faults |
| Power cuts of a whole site, over 250 idle sessions on 12, 14 and 17 racks. Unflushed pages were not dropped | 22 |
| Rollbacks of etcd with forks, and a drain of all 14 nodes | 2, and 1 |
| Relays under faults, the pages of `owned_by`, and cancelled follows | 3,024 cancellations |
| HTTP against a model | About 33,000 answers, through 100 kills and pauses |
| Imports of forked, committed or rewound sessions, some under kills | About 1,400 |
| Pipelined writes through changes of the token | 13,600 writes, 222 changes |
| C's queue under faults, which showed only W4043 | 1,100 rounds |
| LangGraph's saver without `max_concurrency` | 1,424 chats |
| The saver with cancellations, abandoned streams or faults | 245 of 247 chats. Two doubled their input, probably through the harness, which was not confirmed |

Of 31 black-box tests of claims, commits and forks that were written from the specification, 28 passed on one fresh seed. One failure is H4008. One demands a
freeing that the guide rules out. One left 1.1 MB of usage, probably the slots of failed forks, which have ten minutes' grace.

## The record

The third tester listed [the promises](../../audit/PROMISES.md) and [the caveats that 0.4.0 had gained](caveats-of-0.4.0.md), and checked a record of clients' requests against them.
**It showed no lost write, wrong byte, torn commit, repeated generation or missed change.** There were 38 runs, 12 of them with disks, with 338,580 calls, 418 faults and 105 promises at stake.
The calls include 20,744 commits, 26,604 resumes and claims, 41,044 waits of followers, 4,559 snapshots and 1,394 rewinds. The checker caught 99 of 99 doctored records.

- Four runs flagged late calls, or sessions that were not whole after 240 s, at a load of 250 to 440. Starved cores are the likely cause, which was not proved.
- The checker was changed three times after a flag, and nobody has reviewed that. `owned_by` may be stale beyond the tolerance, a rewind that restores a pin counts as a write, and the rollback runs its last step.
- One rollback with disks did not finish.
- Not run: the scenes at the limits, flapping, latency, narrowed tokens, HTTP and relays.

## The twelve stories

A review had reasoned these from the designs, before the code existed.

| | Story | Verdict |
|--:|---|---|
| 1 | Twenty snapshots a second beside repair and a drain | Undecided. Repair took 65 and 85 s against 59, and was twice unfinished after 170 s. The drain was not reached. Snapshots without a pause gave L4007 |
| 2 | A recovered child, whose deleted parent has no majority | Holds |
| 3 | A commit that truncates into a critical window | Holds |
| 4 | `rewind` over names and pins | Holds |
| 5 | A draft's generation, above those of earlier namesakes | Holds, with 1,000 resumes of each instead of 5,000 |
| 6 | Snapshots at the manifest's limit | Holds for 1,024 snapshots, `drop` and `delete`. The limit of size and the failures of racks were not played. H4022 is at that limit |
| 7 | `keep_last` beside a claim | Fails: L4000. The lost reply was not played |
| 8 | A commit at the limit of an extent | Holds, with the owner closed and not killed |
| 9 | `owned_by` after a power cut | Holds, with 1,500 sessions instead of 5,000 |
| 10 | A read-only token after a power cut | Holds |
| 11 | A follower beside compaction | Holds, with an idle follower and not a stopped one |
| 12 | A cancelled commit, and `have` | Holds |

## Leads that were not followed

- During L4007, etcd's memory grew by 40 MB a second to 3 GB. No guide sets `--snapshot-count`.
- A trim gives up whenever the manifest changes, so snapshots may starve it.
- More than 4,096 followers, and commits of 1 GiB, were not tried.
- C cannot tell that a session was recovered.
- A read over HTTP may be *fenced* by the server's own claim.
- `serve` takes memory for a block before it counts it: 243 MB with `--memory=64MiB`.
- With vLLM, a direct write of weights after an unversioned call may keep stale caches.
- A commit that changes nothing probably does not prevent eviction.
- Children's bases may go unrepaired while their parent spares after a rollback.
- A slow follower may miss a demotion that compaction has absorbed.
