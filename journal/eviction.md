# Evicting idle sessions

**Nodes that lack memory choose idle sessions, stewards delete them whole as an expiry does, and writers wait
meanwhile.**

**The problem.** An inference server stores a KV cache for every conversation, and never learns that one has ended. With
R12 as it was, such a cluster fills up and then refuses every write. A time to live is a poor cure: a short one wastes
memory, and a long one still fills it.

## What is evicted, and how (reasoned)

| option | |
|---|---|
| Each node drops its coldest fragments, as a plain cache does | Blocks would become *lost*, repair would rebuild them, and nobody could tell an eviction from damage |
| Truncate idle sessions | It needs an owner, and a session would be partly there |
| Keep the time of the last use in etcd | Every write, or at least one a minute for each session, would have to reach etcd. The time would also come from another machine's clock |
| **Delete the session as an expiry does** | Chosen. No new step enters the protocol |

A node notes the mark in its own slot, and the time on its own monotonic clock. The deletion compares that mark with the
one that a majority's promises report. So a node that was paused, cut off or has only just become the steward may be wrong
about which session is idle, but cannot evict one that is not. A node that restarts counts from its start. The model has
three planted bugs that show that both the ballot and the length must be compared.

## Who decides, and when

These figures are simulated, from three runs each. 36 nodes in 18 racks are offered 345 sessions, four a second, which is
three times the 115 that their arenas could hold with no reserves. The minimum idle time is 10 s. The age of a session is
the number of sessions that were created after it.

| option | calls over 100 ms, of 1,725 | slowest call | sessions kept | youngest evicted | the same with 4 small nodes |
|---|---|---|---|---|---|
| Evict only when a gateway finds no room | 97 to 107 | 1.6 to 2.9 s | 96 to 97 | 22 to 26 | 24 to 28 |
| Each node keeps a tenth free | 0 | 7 ms | 75 to 76 | 72 to 75 | 42 to 44 |
| **The same, but no more than a sample of the cluster lacks** | 0 | 7 ms | 84 to 89 | 82 to 89 | 59 to 62 |

No call failed in any run. The first option keeps the most, but writers wait, and the order is poor, because one gateway
knows only the sessions that it holds: one of the first two sessions was still there at the end. It remains as the fallback for
bursts and for quotas. Under the second, the fullest node sets the pace for all that share its sessions.

One node that chooses for the whole cluster would give the exact order. It was not built: it would need every session's
idle time, from 4,000 nodes, and eviction would stop whenever it did.

## A reader's use

A shared system prompt is read by every request and written by none, so it would be the first to go. [The tier for
vLLM](vllm.md) therefore needs a use that is no write and no resume. These options were reasoned:

| option | |
|---|---|
| The reader tells the steward | It is only a hint. A steward that is cut off would evict a session that is in use |
| The reader takes a new ballot and keeps the owner | It needs no change to the nodes. But the readers of one prompt would refuse each other, and hold up its owner and repair's rolls |
| A counter in the mark | A count that reached only the steward can be written again much later, and the steward would see no change |
| **Each slot of a majority notes the time** | Chosen. It rides on the round that an opening makes anyway, and readers never meet |

The time is stored with the vote. If it were only in memory, a restart of any of a session's nodes would have to count as a
use of every session, and not just of those that are touched. The model has two planted bugs: an evictor that does not ask
about touches, and a touch that arrives between the evictor's two rounds and ignores its promise.

## On real processes

Measured once, on loopback and a busy machine. Eight writers offered 20 nodes of 128 MiB 4.5 times their memory in a
minute, in sessions of 1 to 12 critical blocks of 2 MiB, with a minimum idle time of 2 s. Three racks were killed after
35 s. All 5,672 appends succeeded. The slowest took 35 ms before the failure, and 524 ms in the ten seconds after it. At
the end 88 sessions were whole, 777 were not found, and none was anything else. This and the table above came from
throwaway programs. `tests/cluster/eviction_test.cc` and the audit's scene `eviction` are the checks that stay.

## A mistake

Sessions that are deleted but not yet freed count as memory on its way, so that a node does not pick others in their
place. But a slot that was never used stays for ten minutes after its session has gone. 64 empty sessions that had been
deleted by force therefore stopped all eviction, and a full cluster answered *unavailable*. Only sessions with records
count now. Test: `Eviction.DeletedSessionsWhoseUnusedSlotsAreStillHeldDoNotShieldTheOthers`.

## What remains

- A roll by repair makes a session look just used, because a new extent has a new mark and other nodes.
- Rounds and garbage collection slow down as the cluster grows, to 40 s and 20 s at 4,000 nodes. The tenth that is kept
  free has to last that long. This was not run at that size.
- A tenant at its quota is helped only by the sessions that its gateway holds. In a large cluster, that may be none of a
  small tenant's.
