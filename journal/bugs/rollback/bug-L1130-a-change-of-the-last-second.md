# L1130: a copy of etcd's folder can free a session that its nodes have not heard of (open)

This is what is left of [L1221](bug-L1221-a-rollback-under-the-old-id.md). An independent test of real processes, by a model, saw it twice, and not if the nodes ran for 2.5 s more.

A session is created, and its nodes all fail within a second. It is their only change since the snapshot. etcd is restored under its old token, against the procedure, and its revision
catches up. The nodes have stored no [landmark](../../decisions/rollback/landmarks.md) that it lacks, so they raise no alarm and free the session.

**The cause.** A node hears of a manifest only after it has taken the slot, and it stored its anchor once a second.

**What was mended.** The newest landmark is now stored at once. On a disk it begins no commit, and goes with the next one, so a write that is acknowledged after the hint has it too.
That alone saved 8 of 14 slots in the scenario, because the other six were in the second burst of hints, 1 ms later. A new session's holders are now told in one burst, and all 14 are kept (simulated).
Bursts of 16 for every change slowed other sessions' reads in one scenario of a power failure, to 1.206 times the usual, where 1.2 is allowed.

**A restore under the old token is now noticed by itself.** It keeps etcd's revision and begins a new Raft log, so `revision - raftIndex + 2` is never above the revision at which the log began. If the
cluster's id was last written before that, etcd has been restored. A model that had not written the code found this, and checked it on three real members of etcd 3.4.23 and 3.7.5: through kills, a defragmentation and a
replaced member, none of 6,604 samples suggested a restore, and after one every member did (measured). An id without a wire version does not count, because 0.2.0 accepted a rollback without writing it.
The status is asked before a connection's first transaction, which costs that one a round trip. Only a refusal lets it go on without. Even a planned restore that loses nothing now needs `accept-restore`.
`RolledBackEtcd.IsNoticedUnderItsOldTokenByNodesThatSawNoLaterRevision` fails without this.

**What is left** is a copy of etcd's folder, within the hint's own delay. A gateway that makes over eight changes in half a second sends their hints together, up to 500 ms late, and a hint can be lost.
The nodes must then have heard of no other change since the snapshot.

| A whole cure (all reasoned) | Why it was not built |
|---|---|
| The slot keeps a revision from before its session's creation, and is freed only if its name's tombstone is later | A tenant can use a slot without creating its session. That looks the same, so it would stop a node or leak the slot |
| The first write carries the revision of the creation | Any tenant could then raise the alarm |
| The creation is acknowledged after its hints | A round trip and 15 messages for each create, to guard against a restore that the procedure forbids |
| The slot is kept if its name's tombstone is older than the revision in its mark's generation (R22) | It needs no new field, but a tenant writes that mark, and could make slots that no deletion frees. Any later deletion that shares the tombstone defeats it |

**Why a whole cure is dear.** An etcd from a copy of its folder, whose revision has caught up, shows a history that could have been the true one. Only a change that some node remembers can contradict it.
The options above would each save one kind of change, a creation. A snapshot, a publication or a deletion that the restore has undone stays unnoticed in the same way. To close that, every change of etcd would have to be on
the nodes before it is acknowledged, which makes them a second catalog. A new token gives etcd a new id, which every node notices.

The design's entry lists the other cases that landmarks cannot show.

`CopiedFolderOfEtcd.FreesNoSessionThatTheNodesHaveNotHeardOf` is expected to fail.
