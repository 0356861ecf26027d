# A million sessions

The target is a million sessions on 4,000 nodes, 5,000 creations and deletions a second, and three racks repaired within a minute.
**The target has not been shown.** The largest real run had 158,000 sessions on 96 nodes, and the simulator has not finished a million.
The entry begins with the local cures. [The large run](#the-large-run) and what it led to follow, and they replace the groups and the shelf of the first part.

In this first part, *measured* means real processes on loopback without TLS: 24 nodes, one member of etcd and the clients, all on two cores of a machine
whose other cores were saturated. Each session has one critical block of 1 KiB. These are single runs, not alternated, so trust the
counts and the memory, and take the times as rough. They came from the script from which `bench/scale/scale.py` was made.

| 10,000 sessions, measured | 0.2.0 | With queues, paced collection and bounded ranges | Also packed, shelved and grouped |
|---|---|---|---|
| Nodes' cores, in the first 15 s after the last create | 0.95 | 0.60 | 0.61 |
| The same, in the next 30 s. An empty cluster of 0.2.0 takes 0.06 | not measured | 0.33 | 0.36 |
| Nodes' processor time for a create | 17.5 ms | 13.1 ms | 13.6 ms |
| Heap for a session | 77 kB | 78 kB | 31 kB |
| `status`; the nodes' processor time | 0.40 s; 0.68 s | 0.15 s; 0.19 s | 0.17 s; 0.22 s |
| `ok-to-stop`; the nodes' processor time | 0.40 s; 0.78 s | 0.14 s; 0.12 s | 0.13 s; 0.07 s |
| A restart until ready; the nodes' processor time | 27 s; 40 s | 8.3 s; 14 s | 6.2 s; 10 s |

## Walks

Over 40% of an idle node's samples were in walking maps by name. The largest walk was the cache's search for sessions that it did not
know, before each read of ten manifests.

- **The cache keeps the set of unsettled sessions,** which the holder adds to when it takes a slot. That one set serves the early
  fetch, a survey's doubts and the collector's sweep. A hook in the store would be harder to forget, but there are three stores and one holder.
- **A steward has a queue** in place of a walk at each wake. Routine passes cost in proportion to the sessions however they are found,
  so they are now two seconds apart. The price is that a steward of 2,000 visits each every 70 minutes. Among 4,000 nodes, a million
  sessions give it 250, and nothing changes. A period that grows with the count was rejected: it is drawn at the creation, when the count is still small.
- **Due passes start by margin.** Pure priority would let stuck sessions starve the rest, and ageing would put a backlog ahead of a
  new emergency. So every eighth pass is the oldest. A new steward has no scan, and assumes bulk blocks.
- **A restart** waited for turns at etcd that it did not need, and read its manifests in small batches with long rests. Both are gone while etcd is quick.

## Collection

A node asked for one proof of 32 sessions every 5 ms times the members, so a cluster of any size freed about 430 a second. It now asks
at once when it has 50, unless its last proof freed nothing, which keeps false hints from loading etcd. The proof itself is unchanged.
Simulated, one node keeps up with 2,000 deletions a second with a backlog under 150, where the old pace allowed 320 (reasoned). Two cores could
delete only 364 a second, so the real run shows no gain.

At 5,000 deletions a second, proofs would be 1,500 writing transactions of 100 reads each (reasoned), which one etcd is unlikely to take. One write
followed by reads that are checked against its revision would move those reads out of Raft. That changes R13, so it needs the model first.

## Listing

etcd walks a whole range whatever its limit. With 300,000 names, 0.2.0 took 0.14 s for the first page and 15 s for all (measured).
A page now ends its range a little after its first name, and widens it byte by byte. The gateway remembers the density of its last
pages. For 50,000 names, etcd walks each fewer than 8 times in place of 25 (simulated), and the old figure grew with the count. The gain was not timed on a real etcd.

## etcd's writes in a repair

Changes of several sessions go as nested transactions, each with its own comparison. They wait *before* they are edited, so a
clearance is no older when it is sent. Batching only what happens to queue was rejected unbuilt: turns keep etcd from ever having a queue.

| Proposals or transactions for a repaired session | |
|---|---|
| 0.2.0, measured with 3,000 sessions and two racks killed | 3.07 |
| Grouped, measured with 10,000, before the two changes below | 0.72 |
| Grouped, simulated, where processor time is free | just under 0.1 |

On two cores a steward made only seven changes a second, so its groups left after half a second with about five. That repair was bound by the
processor, and took 36 ms of it for each session, against 25 ms in the smaller run of 0.2.0. Whether the size or the change costs that is not known.

Two things were wrong at first. Sessions without a margin waited for company too. And a steward's last 31 sessions went singly. A
test also counted a session's place among all stewards' writes, which says nothing once 17 stewards each send 48 at a time. It now counts within the steward.

## Manifests

A holder and a label are spelt out once (`wire/packed.h`). A manifest of 1,024 extents takes under half the bytes that it took with labels of
seven characters, even with labels of 255. One of a single extent is unchanged, since over half of it is random ids. Limits apply to the
unpacked size with short labels, because the packed size can jump when a repair names new nodes. Storing a digest in place of each label was rejected, since old manifests have the labels.

The cache keeps only the bytes of a manifest that has been idle for two seconds, which is all of the gain in heap above. Three callers
would have parsed them all again: the recount of a tenant's quota, and eviction and the stand-in at a change of members. They now use small summaries, or skip the walk.

## The large run

`bench/scale/scale.py` ran with 96 nodes, one member of etcd and the clients on one idle machine of 32 virtual cores, without TLS. Each side created sessions for 80 s,
so they have different counts. **Each column is one run.** *Before* is `af5c21ec`. *After* has the changes below, except the two that are marked as later.

| Measured | Before | After | Aim, with 200,000 |
|---|--:|--:|--:|
| Sessions | 86,000 | 145,000 | |
| Creates a second, each with its append | 1,070 | 1,810 | |
| Nodes' processor time for each | 18.7 ms | **10.0 ms** | 3 ms |
| Heap for a session | 36 kB | **16.7 kB** | 15 kB |
| The same, after a restart and some churn | | **35 kB** | |
| Nodes' cores, 3 to 15 s after the last create | 4.2 | 2.5 | |
| The same, in the first 2 s after the churn | | **0.86** | 0.5 when idle |
| `status`; `ok-to-stop` | 0.13 s; 0.08 s | 0.18 s; 0.08 s | 1 s |
| The first page of `ls`; all of it | 0.69 s; 0.71 s | 0.07 s; 1.5 s | 1 s |
| Creates a second, alone and beside an endless `ls` | | 1,760; **1,520** | no slower |
| A restart until ready | 3.6 s | 7.5 s | 10 s |
| Creating and deleting for 15 s: pairs a second; slots left over | | 1,110; 937 | no backlog |
| etcd's proposals for such a pair | | 0.95 | |
| Proposals for a repaired session, with three racks of 24 killed | | 0.067 | 0.1 |

That repair had rolled 151,000 sessions and made 99% of its changes when it was stopped after 150 s. It used all the cores, at 27 ms for a session. Of the sessions, 57,000 were then read back, and all were right.
The cluster was never quite idle in this run, because passes were still following the writes. With 20,000 to 29,000 sessions on a crowded machine, idle nodes took 0.4 to 0.75 of a core.

## A create

The profile was flat, and so counting messages said more. Each end of a message cost 50 to 80 µs here, since 96 processes take turns at the cores and find their caches cold.
A create with its append had up to 350 such ends on nodes.

| Change | Calls between nodes for a create, counted |
|---|---|
| A busy gateway remembers what nodes have said of their room | Probes fall from 36 to 0.7 |
| A new session gets no first pass | Full passes, of 30 calls each, fall from 1.6 to 0.55. On ten cores they fall to 0.03 |
| A busy gateway's hints go together, twice a second | From 15 to between 5 and 7, and one more for the steward |

What is left is 15 agreements and the client's 31 requests, or about 75 ends, so **3 ms is out of reach on that machine** unless a message gets cheaper. The large run had more passes than the small ones.
A hedged write needs two, and so did a first fragment that overtook the steward's hint. The second cause was removed later, and its gain was not measured. jemalloc saved 6 to 11% in one pair of runs, which is within the noise, and was left out.

Three things went wrong.
- A batch of hints was first a hint that contained further ones. The simulator passed, but real nodes refuse a message that nests in its own type. It showed only as garbage that stayed. A test now gives every hint to the real inspection.
- The first passes had a job that nobody had meant them to have: they found a node that a firewall shuts in. Such a node now asks others to ping it.
- Remembered room made a tenant's rolls race for the last slots of its quota, so those still probe.

## The heap

A slot's parsed vote took 270 bytes, and 5 kB once it named a successor, which was most of the 118 kB after a repair (reasoned from the sizes). It is now kept as bytes, and parsed for each use.
A timer that drops parsed votes was rejected unbuilt: one missed call would have read an empty vote, and three stores would each have had to get that right.

A shelved manifest took 1,000 bytes with its summaries, mostly for holders that all of a node's manifests share. With numbers in their place it takes 220, its entry included (measured with jemalloc's profile).
Together, each further session costs 14.2 kB (measured between 3,000 and 12,000 on 24 nodes). Each end of a connection also kept a read buffer of 16 KiB, and now has one only while a frame arrives.

The 35 kB are probably a high-water mark: a failure or a survey parses thousands of manifests within a second, and malloc keeps that memory. Such copies are now dropped 256 at a time. That came later, and was not measured at size.

## Freeing on the deleter's word

Fifteen holders each proved every deletion, with two reads in a writing transaction. But the deleter's own transaction is such a proof, and an id never returns. Its hint alone must not free anything, so a holder
also needs the deletion's mark in its own vote. A holder of only sealed extents has none, and still asks etcd. In a churn of 2,886 sessions, 43,260 of 43,288 slots were freed in this way (measured).
The rule has tests and a planted bug. Its model, `spec/deleting.pml`, came later.

## Clerks

Groups at each steward gave 0.72 proposals for a session, because a steward that is short of processor time has too few changes to fill one. Longer waits would have outlasted a clearance, and would
do nothing for creates, which spread over thousands of gateways. So the changes of all nodes now meet at a few clerks. Groups were full, with 54 changes, both on ten cores and on 32.
The steward lost its second limit on passes, and turns go by session again. The design that lost is in `af5c21ec`.

A change now waits after its edit and not before, so a clearance can be 200 ms older. It could already wait for seconds in the queue for etcd. Creates, deletions and proven reads go to the clerk too while
etcd's revision rises by over 2,000 a second. That took a create and a deletion from about three proposals to 0.95. Placement groups were not needed for these figures. Whether seven members take 5,000 pairs a second is still open.

## The order of passes

Two tests of the order had passed by luck. A session whose loss had ended ranked last if its latest pass had met a setback. And a margin that was only guessed, or that counted a loss twice, tied with a known one. Both are mended.

## The compactor

It walked the whole table whenever an extent filled. While a long session is only appended to, it now waits until the table has grown by a sixteenth, so an append pays for at most 17 blocks however long the session is.
In one run of `put` with blocks of 32 bytes on nine nodes, appends fell from 44,000 a second in the first 250,000 blocks to 20,000 at two million, where 0.2.0 had fallen to a tenth. **So they are still not as quick.**
The client's processor time for each tripled. The likely cause is that every roll sends and parses the whole manifest, which by then has 490 extents.

## The fleet simulator

A session without traffic gets no handle until it is resumed, and is checked against its preload. The load's four generators of random numbers took 10 kB for a session, and now keep their first eight numbers until they need more.
The preload's slots had counted as ten minutes old at once, which could make a node refuse their sessions' creation.

A tenth of `workloads/fleet-million.toml`, with 100,000 sessions on 200 racks of two nodes, took 4 GiB and 14 minutes of processor time (simulated, seed 490001). Nothing was lost and no call failed. Repair ended after 14 s, with
1,173 groups for 21,000 sessions. Reads met both bounds. Small sessions resumed in 251 ms at p99, for a bound of 250, and resumes took 4.0 times their wire time, for a bound of 1.25. That run gives etcd only a tenth of its load.
## What remains

- Run `workloads/fleet-million.toml` whole, and the real benchmark with 200,000 sessions, ten minutes of churn and a minute of rest before `idle`.
- Every resume reads etcd. With the simulator's costs, the 19,000 of that workload take seven members 0.4 s (reasoned), which alone misses its 250 ms for small sessions. Copies of each manifest on nodes that its name chooses would end that.
- A pass takes some thirty calls, a restart two passes for each of the node's sessions, and a repair about 230 calls. One message for many sessions' listings is the next large gain.
- These still visit every session of a node: a change of members, the store's sums for a scrape, a quota's recount, and a round of eviction.
- A miss still passes through Raft, and the routine sweep of a million manifests still takes 83 minutes.
- The simulator's campaign has too few sessions to reach clerks, batches of hints or remembered room. Only their own tests do.
