# Evicting idle sessions

**Nodes that lack memory choose idle sessions, stewards delete them whole as an expiry does, and writers wait
meanwhile.**

An inference server never learns that a conversation has ended, so its cluster fills up. A short time to live wastes memory, and a long
one still fills it. These options were reasoned:

| option | |
|---|---|
| Each node drops its coldest fragments, as a plain cache does | Blocks would become *lost*, repair would rebuild them, and nobody could tell an eviction from damage |
| Truncate idle sessions | It needs an owner, and a session would be partly there |
| Keep the time of the last use in etcd | Every write, or at least one a minute for each session, would have to reach etcd. The time would also come from another machine's clock |
| **Delete the session as an expiry does** | Chosen. No new step enters the protocol |

The deletion compares the mark that the node has seen with a majority's, so a node that is wrong about idleness cannot evict a session in use.

## Who decides, and when

Simulated, in three runs each: 36 nodes are offered three times the 115 sessions that they could hold. A session's age is the number created after it.

| option | calls over 100 ms, of 1,725 | slowest call | sessions kept | youngest evicted | the same with 4 small nodes |
|---|---|---|---|---|---|
| Evict only when a gateway finds no room | 97 to 107 | 1.6 to 2.9 s | 96 to 97 | 22 to 26 | 24 to 28 |
| Each node keeps a tenth free | 0 | 7 ms | 75 to 76 | 72 to 75 | 42 to 44 |
| **The same, but no more than a sample of the cluster lacks** | 0 | 7 ms | 84 to 89 | 82 to 89 | 59 to 62 |

The first option remains as the fallback for bursts and quotas. One node that chooses for all was not built: it would need every
session's idle time, and eviction would stop whenever it did. On 20 real nodes that were offered 4.5 times their memory while three
racks were killed, all 5,672 appends succeeded, the slowest in 524 ms.

## A reader's use

A shared system prompt is read by every request and written by none, so [the tier for vLLM](../engines/vllm.md) needs a use that is no write.

| option | |
|---|---|
| The reader tells the steward | It is only a hint. A steward that is cut off would evict a session that is in use |
| The reader takes a new ballot and keeps the owner | It needs no change to the nodes. But the readers of one prompt would refuse each other, and hold up its owner and repair's rolls |
| A counter in the mark | A count that reached only the steward can be written again much later, and the steward would see no change |
| **Each slot of a majority notes the time** | Chosen. It rides on the round that an opening makes anyway, and readers never meet |

## What remains

- A roll by repair makes a session look just used, because a new extent has a new mark and other nodes.
- Rounds and garbage collection slow down as the cluster grows, to 40 s and 20 s at 4,000 nodes. The tenth that is kept
  free has to last that long. This was not run at that size.
- A tenant at its quota is helped only by the sessions that its gateway holds. In a large cluster, that may be none of a
  small tenant's.
