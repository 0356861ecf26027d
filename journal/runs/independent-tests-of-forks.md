# Independent tests of forks, HTTP and C's queue

**Within the tolerance, no shared block was lost or wrong. The tests found two wrong answers of the new interfaces, one false margin in `status`, and four lesser faults of forks.**
A model that wrote none of the product read each mechanism, and tried it on real processes in namespaces. The machine's load was between 60 and 360, so speed was not judged.
All figures are measured. The random trees are in [the audit](../../docs/testing/audit.md), and the other programs are not in the repository.

## The finds

None was in a release.

| Bug | What happened | Outcome |
|---|---|---|
| W1852 | Over HTTP, a request stalled in its body, was repeated, and then arrived after later writes. Its truncation undid them | [Cured](../decisions/libraries/http.md). A request that is held back whole needs a resume, as the guide says |
| W1856 | In C, 50 queued appends followed one that failed. Some of them succeeded in 2 of 200 rounds | [Cured](../decisions/libraries/http.md): 0 of 800 |
| [L1853](../bugs/lifetime/bug-L1853-a-parents-lost-end-hid-its-snapshots.md) | Five of nine nodes rebooted, so a parent's end was lost. Its snapshot was readable but got no repair, while `status` allowed four more racks. Three took a healthy child's base | `status` and `ok-to-stop` now tell the truth. The repair still waits for `recover` or a deletion |
| H1855 | With 1,000 overwrites, an append and a snapshot each turn, and `keep_last=2`, no extent was ever compacted. `usage` rose by 2 MB a turn | [Cured](../decisions/lifetime/forks-in-the-client.md): 10 extents after 200 turns, in place of 39 |
| H1851 | After the token keys were replaced, a child's handle with a narrowed token could not read its base | Cured |
| H1850, H1854 | A read-only token's `drop` and `snapshot` were *in doubt*. So was a fork that lost a race with its parent's expiry | Cured |

## What held

In each story a parent has overwritten all that its children and a grandchild share, so only snapshots keep those blocks. Most end by deleting everything. Fragments and keys were then gone within seconds.

| Trial | Result |
|---|---|
| Three waves of three racks, with the parent kept, expired, or deleted and followed by a namesake. Reboots in pairs, and new machines for all | Right |
| Three power cuts with disks, the last with three racks left off, and the parent's deletion before, just before or between them | Right |
| 26 rollbacks of etcd, after writes, deletions, drops, moves, drains, reboots and power cuts. 14 more that went on to a newer backup after 100 s of writes | Every child that the backup had was whole |
| A cluster that evicts parents, a full one, and a tenant at its quota | Right. 60 children added 2% to `usage` |
| 71 generations, each of which deleted its parent, and then three racks | Right, with names, pins and versions |
| 1,024 snapshots, 1,100 with `keep_last` and a child each, and 300 by twelve readers beside a committing owner | Each was one commit's blocks, from within its call |
| A follower and a buffer with `have` through 600 rounds of writes and rewinds | Right |
| Forks that race a drop or a deletion. Drafts and replacements that are forks. Children whose own end is lost | Right |
| Prefixes, read-only tokens, another tenant, and bad arguments | Refused, apart from H1850. An administrator can fork across tenants |
| Fourteen clients stream and restore one base of two ancestors through relays, nine times, on 26 nodes. With and without TLS, and with a frozen node and three dead racks | All 504 reads were right or cut off on purpose |

Not tried: forks over HTTP and in C, relays among several hosts, and a corrupt relay.

One wrong guess: the first stories made a session roll by resuming it 35 times, which no longer does. A count of extents showed that, and they ran again with real rolls.

## The check of the promises

| Checker | Build | Scenes | Calls | Violations |
|---|---|--:|--:|---|
| The audit | e405b5e4 | 17 | 81,333 | None |
| [The independent one](independent-tests-of-connections-and-etcd.md#the-check-of-the-promises), without disks | e405b5e4 | 21 | 251,654 | Three, in one scene |
| The same, with disks | e405b5e4 | 5 | 53,889 | Three, in one scene |
| Those two scenes once corrected, with their seeds, and one more | e405b5e4, and f50a1eb6 with relays | 3 | 30,435 | None |
| The audit's `forks` | f50a1eb6 | 1 | 2,988 | None |

All six violations had one cause. Two scenes started a node on a blank disk or in a new folder, with neither a `forget` nor `--replace`. It refused, as [the documents](../../docs/operating/starting.md) say.
Those scenes now give `--replace`, and nothing else of them has changed. The independent checker had 90 s of faults in each scene, and caught all 59 doctored records. It knows no forks.

## Tests that fail now and then

- The demo's wait for repair failed in 4 of its first 14 runs on four cores. That was [H1740](../bugs/repair/bug-H1740-few-sessions-keep-dead-nodes.md).
- The audit's rig copied the arena of a rebooted node that had none yet, in 1 of 22 runs. It now keeps the earlier copy.
- 224 tests of the program and the package that are new or changed passed at least six times each.
- Of 222 process tests, five missed their wait for readiness or a drain once, when 17 clusters and others' compilers shared six cores. They are in `test_repair_and_readiness.py`, `test_moves_held_open.py`,
  and the test of eight zones. All five then passed twice with six clusters, and four of them twice more on two cores beside ten busy processes. So starvation is the likely cause, which is not proved.
