# Freeing whole holdings

**A node learns of garbage by a hint, with a slow sweep behind it, and frees only on a proof from etcd.**

An owner frees single fragments itself. Whole holdings become garbage through the manifest: a session is
deleted, an extent is dropped or never published, or repair retires a holder. The node may be down at that
moment, so it has to find out by itself, and R13 allows it to free only on proof. A full fleet has 4,000
nodes with about 1,000 holdings each, and etcd manages about 4,000 writes a second.

All figures here are reasoned from the constants, not measured.

## Finding out

| option | verdict |
|---|---|
| Whoever changes the manifest tells the holders to free | A lost message leaks for ever, and a late or wrong one loses data |
| Every node watches etcd | Either 4 million watches, or every change sent to every node |
| Every node polls each minute | 67,000 manifests a second |
| **A hint, with a slow sweep behind it** | The hint carries the manifest, so the usual change costs etcd nothing |

The sweep reads ten manifests, then pauses for 10 ms per member of the cluster. The fleet's load is thus
100 reads a second at any size. A pass takes about 3 s on 20 nodes with a few sessions, and an hour at full
size: that is how long a lost hint can leave a node's view stale. A node that has just started knows no
manifest, and reads them faster, pausing ten times as long as each read took.

`/readyz` waits for that. With 2,000 sessions on 14 nodes and an etcd that a busy machine had slowed, 200 such reads took
over 40 s. A starting node therefore reads 1,000 manifests divided by the number of members, between 10 and 50 at a time, which
changes nothing from 100 nodes on. With 1,000 sessions and a delay of 30 ms, it is ready after 8.4 s instead of 17.2 s (simulated).

## Proof

The cache only raises a suspicion. The proof is a read inside a transaction that writes, for up to 32
sessions, and a node asks at most once in 5 ms per member: 200 writes a second for the fleet.

| the proof shows | garbage? |
|---|---|
| the extent, with this node as the slot's holder or incoming holder | no |
| the extent, without it | yes |
| no such extent, and its position is taken | yes |
| no such extent, and its position is free | no, however long it waits |
| another session under the name | yes |
| no session; the holding is of a later extent, or has been voted or written in | yes: the session existed, so it was deleted |
| no session; an unused first extent | after ten minutes |

The first idea was to let every unused holding expire. But an owner can be paused between preparing an
extent and publishing it. If the slots had gone meanwhile, it would publish an open extent with no majority,
and a session full of acknowledged data would answer *lost*. Such a holding costs a few hundred bytes, and
goes at the next roll. For a first extent the same accident hurts only a session that is still empty, and
only if its creation takes ten minutes. That is the one place where a clock frees anything.

## A proof is old when it arrives

Between etcd's answer and its arrival, the session may be created and written to, or repair may name a
retired holder as incoming again and count on what it still has. So the collector notes each holding's
tenure, and whether it was used, *before* it asks. It judges those notes, and spares a holding that no longer
matches them. Adopting a holding begins a new tenure; repair must do so after its swap, and before it believes
a listing. Both races have a test in tests/core/holder/garbage_collector_test.cc.

## An etcd that is not the same

The arena remembers the cluster's id and the highest revision seen. A revision that went back is
remembered too, over restarts: a restored etcd soon passes its old revision, and would then prove that every
session since the backup was deleted. Only `--trust-catalog` ends that alarm.

That was not enough. In a test that restored etcd to just before a session was created, one node raised the
alarm, but its own audit was a write, which brought the revision back up; the next node saw nothing wrong
and freed its slot. Counting the revisions in hints as seen did not help, for the same reason. Now a proof
must also explain the latest change that the node has heard of: by a manifest at least as new, or by a
deletion after it, which shows in the name's grave. The price is that a false hint with a held session's id
can raise the alarm: a peer that lies can stop a node's work on manifests, though not take its data.

What remains: a node that is down from the restore until the revision has caught up has forgotten those
changes, and notices nothing. After restoring a backup, start every node before letting clients in.

## A roll that a restored etcd has forgotten

After a restore, a manifest may name as open an extent that was closed and succeeded since. That looks just
like a roll left half done, so a resumer finished it, and the session opened without error and without
every later write. This was documented at first; it is a wrong answer, and is now refused.

| option | verdict |
|---|---|
| The closed mark names the next extent, and whoever finishes the roll publishes that one | It would recover the writes. But a next extent that died unpublished would then cost a session that survives today, to serve a rarer case |
| An era in etcd, changed by a restore and stamped on closed marks | It has to be read with every manifest, and nodes restart one by one, so eras overlap |
| **Slots note which marks were closed at the time of the restore** | Nothing in etcd. A successor exists only if a majority held the closed mark, so every majority hears of it |

The price: a roll that really was half done at that instant answers *lost* too, and has to be salvaged.

With nodes that stall for up to 80 ms, its test still got a shorter session in 5 runs of 376. Two nodes' audits
had brought the revision back up before the steward looked. It took the old manifest for news, and rolled the
extent again within the second that the others took to write their notes. Now a node notes its closed marks
before it answers anything else, and any read that lacks a change which the node knows of raises the alarm,
not only a proof. That still left a steward that never heard of the roll, while no holder had noticed yet. Every cure so far
depended on what some node happened to have seen. One does not: a restore under a new token changes the id that etcd puts in every reply. So the
procedure now asks for a new token, and a node's first answer from that etcd raises the alarm. The older checks stay for an operator who forgets.

## A swap that straddles a restore

The alarm is raised by a reply, and so after the write that it answers. A swap usually reads first, but one that
[starts from a remembered value](etcd-client.md#making-each-call-cheaper-and-making-fewer) did not, for 20 s. Two tests showed
that such a write lands in a restored etcd. What follows from it is reasoned:

- **The revision has been given to another value.** The swap overwrote that one, which may have been a seal, and no alarm
  went off. Every swap now also compares the first 66 bytes, where the random tokens of the latest swaps
  have been moved. Comparing the whole value would have doubled what etcd logs, and left no room for a large manifest.
- **The key is back at the remembered value.** No compare on the key can tell. For repair's swaps that is harmless. But a seal that had lost its
  race would put an empty extent in the place of the winner's, and the session would open shorter. Swaps
  that somebody waits for now trust a remembered value for only 3 s, as long as a call may take anyway.

What remains: a seal that is still being tried, through a node that has seen no revision beyond the snapshot. A steward
tries for 15 s, so [the procedure](../docs/operating/incidents.md#restoring-etcd) now leaves etcd down for a minute. It also has a frozen node
woken or killed first: one that slept right across the restore could otherwise carry out a seal that waited in its socket, if the token was not changed.
