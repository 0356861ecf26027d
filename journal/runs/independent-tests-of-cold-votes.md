# Independent tests of cold votes, repair, following and tokens

**Within the guarantees, no acknowledged write was lost and no answer was wrong.** Three faults were found at their edges. Two are mended. For L1541 the guarantee was narrowed.

A model that wrote none of the product read each mechanism, and then forced its races on real processes. A proxy between them held or dropped single messages.
A drive that ignores flushes was played by putting back a copy that was made while its node could not reach etcd. A power cut was a kill and the loss of the arena, so the page cache survived.
The scripts are not in this repository. All figures are measured. The machine was overloaded throughout, so latency was not judged.

## Finds

| Id | What happened | State |
|---|---|---|
| W1540 | A node moved its arena to its first disk, and could not note that in a full `dir`. Started without `disk`, it was blank, and with all three nodes like that every session was *lost* | Fixed, and tried again |
| L1541 | The check of an heir is to count for 5 s. A publisher that was paused for 20 s, while its draft's machines lost power, still replaced the intact session. Sockets are read before overdue timers, and the 5 s begin only at the check's end | [Stays, and is now documented](../bugs/lifetime/bug-L1541-a-draft-that-fails-while-it-is-published.md). It takes a draft that fails beyond its tolerance during `publish` |
| W1542 | With every drive ignoring flushes, a reader that had seen a vanished write was not fenced once two later runs existed. It listed the vanished block, and called its successor *lost* | Fixed, and tried again |

A Ctrl-C that was timed to meet the return of `await_changes` dropped its report in 3 of 212 interrupts. No cancellation in asyncio did, in 300.

## What held

Most cases ran on builds from just before the merge. The last column counts those that ran on the merged code too.

| Subject | Cases | What was tried | Merged |
|---|--:|---|--:|
| The races of cold votes | 170 | A paused resumer whose slot goes back, second cuts, blank disks before a recovery and the real ones after it, a cut at each step of a roll and a deletion, absent slots, renounced stamps, an old etcd, and the upgrade from two releases at each step of their revival | 11, without repair's changes |
| Rivals among cuts | 22 | Three clients resumed, appended, read and deleted for 100 s, with late messages and drives within the slack that ignored flushes. In 14 runs they also claimed and followed. Every call was recorded and checked | 6 |
| Ordinary events in a row | 9 | The soak of [the earlier tests](attacks-on-starts-and-upgrades.md) | 3 |
| A cut of 1,200 sessions on 18 racks, or of full disks | 8 | With dead racks, blank disks, further cuts, a drain, or repair paused | 6 |
| Waves of failures | 10 | Each as soon as `status` allowed it, under writes or among 900 idle sessions, also with a frozen node, a stopped etcd or a pause | 3 |
| Following | 32 | Mirrors that copy only what is reported, under reboots, cuts and freezes. Silent slots, deletions and recoveries | 18 |
| Tokens | 26 | About 1,400 denials and doubts in mid-pipeline, verdicts for read-only tokens, prefixes, and keys that come late | 0 |
| L1010 | 3 | A lapsed heir, an expiry and a power cut, on the code before cold votes | 0 |
| L832 | 8 | A real client of 0.3.0, paused at four steps of a replacement across the upgrade, likewise | 0 |

**The races can fail.** With the proxy clearing the mark of a cold vote, two of five chosen cases lost an acknowledged write. The first version of the paused resumer passed even so, because slots that had promised
refused the old owner's fragments. It now stores those first.

Two cuts with three dead racks were first expected to leave repair idle within 200 s. That overlooked the grace of disks, so they now wait only for the rolls.

In three runs, one or two of about 1,000 resumes timed out after 10 s, with a load average over 200. Side by side under that load, the code before these changes had as long a tail: 32 s against 31 s. So the load is the likely cause, which is not proved.

## Changed tests

The changes to existing tests of cold votes and repair were read. These now demand less, each because the design has changed:

| Test | Before | Now |
|---|---|---|
| `Disks.GiveNoShorterSessionToAnEtcdThatWentBackUnnoticed`, `UndoneColdRoll.*` | *Lost* | Whole or *lost* |
| `Disks.SpareTheRebuildOfRacksThatRebootOneAfterAnother` | Three racks at once | A minute apart |
| Two of `ManySessions` | No extent names a dead node after a few minutes | Sealed ones may for 20 more |
| `Following.TurnsFromSlotsThatTheOwnersMarkHasNotReached` | 1.5 s | 5 s |

The tests and planted bugs of the revival's own steps went with it. The review also closed three holes in the oracle's rule for a claim that is overtaken, and two excuses in the runs with disks.

## Not tried

Real reboots, four reserved successors, an eviction on cold slots, two rival stewards, corruption between two passes, and the C and C++ interfaces of the new calls. Nothing ran with both TLS and the proxy.
