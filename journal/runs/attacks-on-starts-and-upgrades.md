# Independent attacks on replacements, starts and the upgrade

**One fix still lost a session (L1226), and one older loss was found (L1221). Both are mended, the second except for a window of about a second.** No call returned wrong bytes, except to a client that had named no cluster (W1223).

A model that wrote none of the product read each design, and then tried two or three ordinary events in a row on real processes, on four busy cores. The earlier releases were their real builds.
The scripts are not in this repository. All figures are measured, unless they are marked as reasoned. Latency was not judged.

## Finds

| Id | What happened | State |
|---|---|---|
| L1226 | A publisher was paused, its draft's machines rebooted, and the operator recovered the draft with no blocks. The publisher woke, deleted the intact session and reported success | [Fixed](../bugs/lifetime/bug-L1003-L1011-an-unfit-heir-replaced-a-session.md) |
| L1221 | etcd was restored under its old token while the nodes were down, and another program took its revision past theirs. There was no alarm, sessions were called *lost*, and later ones were freed | [Fixed by landmarks](../bugs/rollback/bug-L1221-a-rollback-under-the-old-id.md) |
| L1220 | Without disks, a mistyped `arena` made all sessions *lost* until it was corrected | Fixed by [the rule for names](../decisions/membership/taking-a-name.md) |
| H1224 | After a rollback to before a machine was replaced, `accept-restore` asked for a `forget`, which refused the running successor | Fixed by the same rule |
| H1227 | That rule wrote to `dir` after each boot, so a full file system there kept a node down | Fixed for nodes with disks. The others need that write (reasoned) |
| H1225 | After a rollback, a blank start of a node that the snapshot lacked locks the real one out until a `forget` | The refusal now says that this keeps its data |
| H1228 | A node that the snapshot lacks, and whose drive is blank, is told to run `forget`, which does not know its name | The manual now gives `--replace` for this, which works |
| W1223 | With bare seeds, all of its own nodes stopped, and one seed's address taken by another cluster, a client read that cluster's session | Stays, since the client has named no cluster. The id in the seeds prevents it, and so does a name that differs |
| L1222 | Two runs of `get` into `/dev/fd/3`, under one `3>file`, keep only the second's bytes | Stays, since `cp` does the same. `/dev/stdout` keeps both |

The advice for the upgrade from 0.2.0 was too low. Demoted blocks grew by 0.25 of their size on 14 racks and by 0.67 on nine, and the changelog had said a fifth. It is corrected.

## What held

| Subject | Cases | What was tried |
|---|--:|---|
| Replacements | 20 | Drawn from: the old session's nodes crashed, paused or without power, a publisher that ends or tries again, a draft that is harmed, and a rollback. The name always led to one whole session |
| A replacement in doubt, then the upgrade | 12 | From 0.3.0 and 39d4699b, with and without disks and a power cut |
| [Two wire versions](../decisions/operating/wire-version-5.md) | 33 | All nodes put back by mistake, the old `forget`, `rm` and `accept-restore`, 0.2.0's `--trust-catalog`, a new machine from an old image, old nodes left running through a rollback, rack by rack under load, a full etcd, and TLS. 25 ran on a build from just before the merge, and four of those again after it |
| A wrong path at the upgrade | 20 | From each release, also after a reboot |
| A rollback around the upgrade | 15 | Before it, after it, and with one node late |
| Wrong paths, late volumes and bad disks | 36 | On all nodes at once and twice in a row, in the change that adds disks, a neighbour's path, and blank or old disks after a power cut with no `--replace` |
| Replacing a machine | 19 | With its refused successor restarting every second, with the old machine returning, without etcd, and before a rollback. Most ran just before the merge |
| [Landmarks](../decisions/rollback/landmarks.md) | 21 | No false alarm when all nodes crashed or lost power after each of ten kinds of last change, nor after an accepted rollback |
| Claims, on a build from before their merge | 15 | Labels, generations and six rivals, through power cuts, new machines, rollbacks, recoveries, a waiting replacement and the upgrade |
| `set_ttl` against an expiry, on 39d4699b | 3,000 | 330 succeeded and their sessions stayed. 2,670 were *fenced* and theirs were gone. None was in doubt |

Landmarks are stored once a second. When the only change since the snapshot was a session that had been created just before all nodes died, a rollback under the old token went unnoticed
by all three nodes in three runs of four, and by one in the fourth. With 2.5 s in between, all noticed.

A machine that has lost only `dir`, and keeps its disk or an explicit arena, needs those emptied as well as the `forget`. The manual says so.

After a rollback to a snapshot from before the upgrade, etcd no longer keeps old nodes out. One that was left running then took the old `accept-restore`, and began an epoch. Nothing was lost in six such cases.

**Under load,** on `a99c2bfe`, the owner's checker of promises judged four scenes with 90 s of faults each: replacements among power cuts, drafts, rollbacks and the renewal of racks. It found no violation
in 92,610 calls and 109 faults, and caught 15 of 15 doctored records. A soak of ordinary events, in eight runs on 3 to 12 racks, had 303 events, four rollbacks and 27,522 attempted writes. It put 285 mistyped starts among
them. All were refused, and no acknowledged write was missing. One run ended at H1228.

The reproductions of L1002, L1003, H1018 and L1226 each passed three times running. That the project's own tests fail without their fixes was read from the planted bugs, except for `test_mistaken_starts.py`: on 39d4699b six of the eight cases that ran failed.

## Changed tests

They were read, and are as strict, with these exceptions.

- A copy of a disk that is as new as its volume now starts in place of that, and the volume is then refused. 39d4699b refused the copy. No write is lost, and the manual says what to do.
- The tests and the audit of bad disks after a power cut now give `--replace`, so they no longer show that sessions revive while such a node is refused. That held here, on three and nine racks.
- The deleted test of 0.3.0's `accept-restore` was the only one of `do_all_spare` that was found. What can still happen of it held here.

## Not tried

L1010 was only read, and so were two further parts of L1226's fix: a stale manifest of the heir, and a recovery after a rollback. L832's old client can no longer reach a cluster, which was tried, but not in the middle of a paused replacement.
Nothing ran with real reboots, containers or Kubernetes.
