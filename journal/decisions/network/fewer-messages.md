# Fewer requests for a resume

**A resume's promises bring the outlines, and a small stream asks for all at once if its link has shown room. That saves at most 6% of a cold resume's processor time at both ends,**
because its price is in connections and wake-ups, and not in requests. The aim of about 50 requests is **missed**: for 1 MiB, 70 are answered in a storm, beside the pings.

## The count

A cold resume of a small session with its stream and one append, with three racks dead and a node frozen. The first column is one trace of real processes, and includes what was queued for silent nodes.
The others are simulated, and [a test](../../../tests/scenarios/takeover/requests_test.cc) holds them.

| | 1 MiB, sent before | 1 MiB, answered now | 256 KiB, with all 15 slots up |
|---|--:|--:|--:|
| Lookups | 1 | 1 | 1 |
| Promises | 15 | 11 | 15 |
| Lists | 30 | 1 | 1 |
| Accepts: the takeover, the stream's confirmation, the append | 38 | 30 | 38 |
| Gets | 40 | 16 | 8 |
| Puts | 12 | 11 | 12 |
| **In all** | 136 | **70** | 75 |
| Pings, with bare seeds | 9 | up to 10 | 10 |

The first two columns do not compare like with like: up to 16 of the 136 were for the silent nodes, and 12 such are still queued. Each sealed extent still costs a List for each slot.

## The options

| | |
|---|---|
| **The outline in the promise, and the headers from the first slot that answers** | Kept. The outline is only a hint, so no verdict of loss and no rule of the disks changes. The List for the headers travels during the second phase |
| Outline and headers in the promise | Reasoned. It saves one more request, but eleven nodes read each header, and on a disk the vote would wait for every commit of the slot |
| Outlines only from the majority that ends the round | Reasoned. It needs no hook in the round, but with four slots silent a reader needs all the others' word on who has a fragment |
| A stream of up to 2 MiB is asked for at once, on any link | Built first, and wrong: see [slow links](#slow-links) |
| **The same, once an eighth of it fits into the window** | Kept. That is one step of growth ahead of time. It costs a first row of small pieces |
| Whole pieces, within the usual first window | Reasoned. The eight Gets would then follow one another |
| The takeover's mark only to a majority | Reasoned. It saves 3 requests, and waits for the slowest of eight chosen nodes. Readers would write the mark back, and a steward or a follower might not hear of it |
| The confirmation inside the Gets | Reasoned. It saves 8 requests that already share their packets with the Gets. It works only in the open extent and where k is a majority, and a Get would become a vote, for disks and for eviction too |
| No Accept to slots that have never answered | Reasoned. Those never leave the process, and a slot that is only late would miss its mark |
| The seeds' vote stands in for the scouts | Built, and put aside (the commit "Let the seeds' poll stand in for a new client's scouts"). It saves 4 pings that share packets with others. It also changes the first draws of every simulated client, and five scenarios then failed (see below) |

## What it gains

Measured with TLS and OpenSSL's handshakes on 32 quiet cores, three times in turn. That was with the change of the pings, and with 8 Gets for any small stream, so what is kept gains somewhat less.

| | Before | After |
|---|---|---|
| storm-crowd: a client's processor time, ms | 38.6, 43.1, 37.7 | 36.5, 35.7, 35.2 |
| the nodes', for each resume | 25.7, 30.5, 25.1 | 25.8, 24.0, 24.4 |
| the median resume, ms | 735, 862, 643 | 727, 648, 644 |
| the p99 | 854, 1,120, 850 | 969, 777, 845 |
| A lone cold resume of 1 MiB, over the time before: the client's processor time | | 0.90, 0.93, 0.96 |
| the nodes' | | 0.93, 0.94, 0.95 |

A lone resume of one small block with warm connections has only the outlines to gain from, and gained nothing that shows: 1.03, 0.96 and 0.98 at the nodes. So the gain is that of the Gets.
We had expected far more from a count that fell by half. But a request that shares a packet costs a node about 10 µs, and one that wakes it about 100.

## Slow links

We had reasoned that 2 MiB at once would be a short queue on any link that matters. No test said otherwise, since none had a small stream beside a reader. These are simulated, for a stream of 2 MiB.

| Link | In pieces (for 2.1 MiB) | At once on any link | Kept |
|---|--:|--:|--:|
| 100 Mbit/s: a neighbour's slowest read, ms | 4.8 | 168 | 4.7 |
| the first block, ms | 12 | 168 | 12 |
| the bytes asked for, with hedges | 1.00 | 1.38 | 1.00 |
| 1 Gbit/s: a neighbour's slowest read, ms | 2.4 | 17 | 14 |
| Gets | 136 | 12 | 27 |
| 24 Gbit/s: Gets | 64 | 8 | 24 |
| the last block, ms | 1.3 | 0.9 | 1.1 |

A window that was enlarged for a long path is no sign of room: on 2 Mbit/s the first answers made the path seem long, and a neighbour waited for 5.6 s. A stream of up to 256 KiB still goes at once on any link,
as a single read of that size does. On 100 Mbit/s a neighbour then waits for 22 ms, and hedges ask for half of the bytes again.

## Five scenarios owe their stories to their seeds

With the change of the pings these failed, and they pass without it. The first three have no resume before the step that fails. The last two were traced.

- `Fleet.NewNodesAndNewRacksTakeTheirShareAndThenNothingMoves`: one more slot moved after 18 minutes. Targets are drawn at random, so a last move can be found late.
- `Flood.ALargeBatchIsServedAndANewCallDoesNotWaitForIt`: the new read took more than its second.
- `SmallZonesFullAndDown.RacksThatAreFullDoNotExcuseACrowdedExtent`: fifty appends found room.
- `DeadPublisher.MakesNoResumeNeedEtcdsMajority`: the resume got an old copy of the manifest, so the replacement lapsed, as R20 allows.
- `CrawlingRepair.NorDoesItUnderAVeryLowCap`: with its fourth seed, 22 blocks could not be read after six racks had failed within a minute. That was [L1741](../../bugs/repair/bug-L1741-the-queue-of-a-slow-node.md).
