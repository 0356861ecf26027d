# A million sessions

The target is a million sessions on 4,000 nodes, 5,000 creations and deletions a second, and three racks repaired within a minute.
This entry covers the local cures. **The target has not been shown:** nothing here ran with more than 10,000 real sessions.

*Measured* means real processes on loopback without TLS: 24 nodes, one member of etcd and the clients, all on two cores of a machine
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

## The compactor

Its walk is still there. A cure is written and passes a test that counts blocks, but has not been through the other suites: the commit "Walk the table of a long
session ever more seldom while it only grows" skips rounds while all records since the last were appends, and the table has grown by less than a sixteenth.

## What remains

- Run `bench/scale/scale.py --nodes 96 grow:200000 idle admin restart churn kill:3 verify` on a quiet machine, and then the fleet simulator
  with a million. That simulator is no leaner, and its preload is not mended. Its 60 µs for a nested transaction, and the fivefold speed-up that turns assume, are guesses.
- The heap is twice its target of 15 kB, and 118 kB after one repair. The store's parsed state for each slot is probably most of the first.
- A create takes four times its 3 ms. A third is in the kernel, and the rest is flat. Each create brings about two passes, of some thirty calls each.
- The idle cost is no longer a walk, but is five times an empty cluster's. The refresh of manifests is the first suspect: it reads and parses 1,200 a second that have not changed.
- `ls` prints nothing until it has all names, within one timeout. Its first page costs etcd one walk of all.
- These still visit every session of a node: a change of members, the store's sums for a scrape, a quota's recount, and a round of eviction.
- Creates and deletions do not share transactions, and a miss still passes through Raft. The routine sweep of a million manifests still takes 83 minutes.
- Nothing was done for a hot session, or for 1,500 processes that start at once.
