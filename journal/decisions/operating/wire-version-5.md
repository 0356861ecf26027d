# Wire version 5, and a version of the cluster in etcd

**The wire version rose once, the code for older programs went, and etcd now admits nodes of one version only.** Nothing here was
timed. The claims about old programs were tested with their real builds, and the rest is reasoned.

## The problem

The version had stayed 4 through a round of fixes, so each fix kept a second path for 0.3.0's programs. One of those paths could not be
made right: a paused publisher of 0.3.0 could lose both sessions of a replacement (L832).

A new version of the frames alone is not enough. An old node that is left running, or started again, still reaches etcd. It takes all new
nodes for silent, which by itself is a partition, and the protocol bears that. But it would apply old rules to new manifests. And an
operator who asks it sees all other nodes down, and may `forget` them: their answers to its hails are refused frames, and they look for a
summons only while they seem down to themselves. A node that was forgotten erases its fragments.

## Keeping old nodes out of etcd

Old programs cannot be changed, so the fence must be something that they check already. Every transaction of theirs reads the cluster's
id, and on another id they take no reply. So the value now begins with the version, as in "w5 ID", which none of the three releases can
parse. Their alarm then blames the wrong etcd, which the manual explains. A write of theirs is applied before that check, but they write
only what they have lately read, by compare-and-swap, or the key of a proof.

| Who raises the version | |
|---|---|
| Nobody: only the frames differ | Rejected, as above |
| Raise each manifest's `format` | Rejected. It rewrites every session, and leaves the members' keys open |
| The first new node | Rejected. One machine that reboots with a new package would take etcd from the whole cluster, for good |
| An operator's command | Rejected. It is one more step, also in the chart, and the nodes can see for themselves |
| A new node, once no member answers in an old version | Rejected. One machine that cannot be stopped would keep the whole cluster down |
| A new node, once more members answer in its version than in another | **Chosen.** A lone new node waits and can go back, and a lone old one is shut out |

The count decides only which side keeps working, never what is safe. It rests on at most 100 members' records and on 3 s of silence. So a
new node that reaches etcd and no member raises the version too early, as may one in a cluster whose records are nearly all of former
members. That stops the old cluster until the upgrade is finished, and loses nothing.

A rollback to a snapshot from before the upgrade brings the old value back. `accept-restore` writes the new form, so the false id of etcd
that kept 0.3.0 out of an epoch is no longer written.

## The release's number

It rose to 0.4.0. Otherwise `status` would show one name for two wire versions, apt and pip would see nothing newer, and old programs would
load a library whose structs have grown. The CMake package now accepts a request for any earlier 0.x, so that the documented line still works.

## What was deleted, and what was not

Gone are a member's `knows_absent_slots`, the suspicion that was added to a displaced member's record, the false id, a second
`remove_lost`, and the paths for a publisher or a rollback of 0.3.0. Everything that migrates stored data stays.

A review had listed five more. They stay, because the user documents show them and users would gain nothing by a break:

| Kept | Shown by |
|---|---|
| Python's `BlockInfo` is a tuple of four, with `version` beside it | Its docstring, which is the package's reference |
| `truncate` warns with `UnprotectedWindow` | The guarantees and the guide to Python |
| `Result<Truncation>` converts to a `Status` | The example in the guide to C++ |
| `RemoveOptions` and `RecoverOptions` have only a timeout | The headers, as the arguments of `remove` and `recover` |
| A node's file may have `tolerance`, `max_k` and `critical_parity` | The settings: one file serves `found` and `node`, and a wrong value raises an alarm |
