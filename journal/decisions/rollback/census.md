# Finding sessions after a restore of etcd

**Outcome.** The command has every member list its slots, and rebuilds each manifest from those
([the rule](../../../docs/internals/recovery.md#after-a-rollback-of-etcd)). [Epochs](epochs.md) stay as they were.

## The problem

The first retracing walked a chain. It asked the nodes that the snapshot named, took the successor from their mark, and asked those. Each link
could break: a forgotten node had returned ([L400](../../bugs/rollback/bug-L400-restore-repeats-a-forget.md)), a successor had only a time to live
([L401](../../bugs/rollback/bug-L401-ttl-in-an-empty-extent.md)), full nodes had dropped the successor ([L440](../../bugs/rollback/bug-L440-roll-on-full-nodes.md)), or a slot had moved
([W440](../../bugs/rollback/bug-W440-slots-that-moved-since-the-snapshot.md)). It also ended at any extent that had been freed, so an idle session that had rolled twice was
listed as cut short. And it knew nothing of a recovery since the snapshot, so such a session lost writes and was not listed.

## Options

All were reasoned, and only the chosen ones were built.

| Question | Chosen | Lost, and why |
|---|---|---|
| Who collects? | The command merges one paged listing of each member | A question for each session and member is 4 billion requests at a million sessions on 4,000 nodes. If nodes wrote their slots into the manifests, etcd would take 14 writes for each extent, and nobody would know when they had all come |
| Who rebuilds the manifest? | The command, by a pure function. A gateway only reads and swaps | The findings of a long session would not fit one request, and the gateway's members might not be those that were asked |
| Whom does a session wait for? | Every member | Only its own nodes, if all its slots are found. But a silent member may have the extent of a later recovery, or the fuller copy of a slot, and would free it |
| And nodes that etcd has no record of? | Whatever would lose writes or blocks waits for the operator's word | Waiting only if a mark names such a node misses every move. Making sessions wait of which nothing is left would ask for that word after every restore, since some have always been deleted |
| Where does a successor's code come from? | Each slot stores it | Fragments of small blocks do not show k, nor the surviving slots the width. A short form of the closed mark still needs memory when there is none |
| What if all slots have moved? | A copy keeps the final mark, in the room that was padded for its vote | The next extent's entrance gives the last run, but an idle session's next extent has no mark |
| How is an empty extent told from a lost one? | The next extent's slots note the gap when they see the manifest | A stub for each empty extent costs 196 messages for each roll of an idle session, just when a rack has failed |
| A node that starts meanwhile is not ready | The command waits for it, and finishes by itself | If `/readyz` passed over sessions that await their recovery, a rolling reboot would go on while nothing is repaired |

An entrance is a weak link by itself: with an owner that never changes, it is only a count of records. So slots also store the count of
recoveries, which tells one history from another, and the id of the extent before.

## Costs

These are reasoned, not measured.

- Each slot after a session's first extent stores about 25 bytes more. A roll of an empty extent rewrites each new slot's vote once.
- A listing has about 150 bytes for a slot, and 600 if its mark names a successor. A million sessions of two extents make 10 GB, in 330,000 pages
  of 32 KiB. That is 90 s at 1 Gbit/s, beside two million writes to etcd. The command holds one page of each member, which is 128 MB on the wire for 4,000.
- One silent member holds up all sessions, until it starts or is forgotten.
- Each session takes one more read of etcd.

A test of eviction then kept 38 sessions where it wanted 39, and the larger slots were suspected. Over 24 simulated seeds it kept 40.0 on
average with the lineage and 40.3 without, and three seeds failed either way. The count swings from 36 to 43 within one run, and the test looked only at its end.

## What is still not found

- Two recoveries since the snapshot, if the extent between them has gone. The session is listed. [The pasts](pasts.md) have since ended that.
- An extent that release 0.2.0 placed, if neither the snapshot nor a mark names it. The session is listed.
- A recovery onto nodes that are all wiped, or all unknown to etcd and down. No member has a trace of it.
