# SGLang and LMCache keep their chunks in packs, found without an index

**The outcome.** One store, `ChunkStore`, serves both. A session holds consecutive chunks and is named by the first. A chunk whose
predecessor nobody has told us gets a signpost. The hit rate equals an ideal store's. [The guides](../../../docs/guides/sglang.md#speed) have
today's rates.

## The problem

Neither engine names a request. SGLang gives the keys before a batch. LMCache gives a flat list, which may mix several requests, and
its lookups begin wherever the engine's own cache ends. A first trial with a session for each key took four to seven times as long as one
session, for 256 values of 1 MiB. A create cost the nodes 10 ms of processor time (measured on two busy cores), as much as some MiB.

## The options

| | Why not |
|---|---|
| `KvStore`, with invented requests | Reasoned. It needs each chunk's position, which LMCache never gives. Each step passes over the whole stretch, where SGLang comes back every 128 pages. And its event loop adds two hand-overs of Python's lock to each call, beside a scheduler that spins |
| Keys hashed into a fixed number of sessions | Reasoned. Every batch would take most of them over, and eviction would take a random share of every prompt |
| Packs, and a shared log as their index | Reasoned. All servers would append to one session, and each would hold all keys |
| Packs, and a signpost for every key | 21.6 creates a request in the replay below. It remains as `any_key`, for CacheBlend |
| Packs alone, taking a batch for a sequence | Reasoned. If a batch has the answers of two requests, the second is never found |
| **Packs, and signposts where the predecessor is unknown** | The store learns predecessors from the lookups that missed |

A signpost is an empty session named `key>head`, so it needs no block, and one listing finds both it and a pack of that name.

**A wrong guess:** that signposts would hide behind the data's transfer. With them awaited (the commit "Keep the KV caches of SGLang and LMCache in
runs of chunks"), 1,024 values of 256 KiB that no lookup had named were stored at 67 MB/s, beside 1,060 for the library. Now more than 16
go to the background. The work is still done, but no store waits for it, and a real prompt needs none.

**Another:** that LMCache looks a prompt up from its start. Under vLLM it only touches the start, from another thread and with no id. So a
touch opens the prefix's packs, and a lookup whose first key misses waits for the touches before it. We cannot tell which touch was its
own, so each turn begins a pack.

## Against an ideal store

The first 15 recorded conversations of [the replay for vLLM](vllm.md#against-an-ideal-store), 1,666 requests, on a real cluster with no
eviction. Four stores each played a server that keeps all it has seen, and a fifth of the requests went to a random one. Measured once:

| Calls as | Hits (ideal: 95.34%) | Memory over the ideal's | Creates a request | Packs in a prompt, and p99 |
|---|--:|--:|--:|--:|
| SGLang | 95.34% | 1.000 | 0.23 | 6.5, 17 |
| LMCache | 95.34% | 1.000 | 0.89 | 20, 71 |
| SGLang, with 1,024 tokens of each answer dropped from the next prompt | 95.34% | 1.000 | 1.20 | 26, 95 |

For vLLM, a prompt replaces a dropped answer, which saves most of the last row's packs. SGLang does not say which pages are an answer, and
a wrong guess there cuts off another conversation, so we pay the opens.

## Speed

The aims were 0.8 of the library's rate, and twice that of the engine's own backend. These are three runs of `make bench-engines` on 32 idle
cores, each the median of five alternating rounds:

| | Store over the library | Load over the library | Store over the peer | Load over the peer |
|---|---|---|---|---|
| SGLang, 64 KiB | 0.80, 0.79, 0.82 | 0.88, 0.84, 0.85 | 1.53, 1.62, 1.58 | 1.91, 2.04, 1.86 |
| SGLang, 1 MiB | 0.96, 1.07, 1.07 | 1.09, 0.87, 1.15 | 0.90, 0.96, 1.04 | 1.55, 1.27, 1.39 |
| SGLang, 8 MiB | 0.96, 1.09, 0.97 | 0.90, 0.88, 1.01 | 1.24, 1.16, 1.54 | 2.61, 2.03, 2.74 |
| LMCache, 256 KiB | 0.65, 0.62, 0.62 | 0.78, 0.77, 0.76 | 1.46, 1.29, 1.25 | 1.96, 1.84, 1.87 |
| LMCache, 1 MiB | 1.04, 0.95, 0.94 | 1.09, 1.00, 0.99 | 1.59, 1.52, 1.56 | 2.89, 2.27, 2.61 |
| LMCache, 32 MiB | 1.03, 0.93, 0.98 | 0.98, 0.87, 0.90 | 2.01, 1.81, 1.90 | 5.89, 6.10, 5.84 |

**Twice the peer is missed** for all stores and for half of the loads. The library alone is not much nearer, so an adapter cannot mend
that. The peers keep one copy, where we encode and send 1.5 bytes for each. 256 values of 1 MiB that no lookup had named took 1.12 to 1.21 times
as long to store as in one session.

**LMCache's chunks of 256 KiB miss 0.8 too.** That store filled four packs in turn, and now writes them at once. A first version of this gave
1.01 for stores and 0.77 for loads, but in a single run on another machine, without the old one beside it. So the gain is not established,
and the guide keeps the figures above.

Small pages are limited by what each block costs. These steps were measured on two busy cores, for 2,048 pages of 64 KiB:

| | Python's time for a load | The client's whole time for a store |
|---|--:|--:|
| The library | 11 to 15 ms | 159 to 191 ms |
| Every block named by its key, and reads checked by those names | 33 to 36 ms | 193 to 265 ms |
| Only a chunk's last block named, and reads checked by versions | 26 to 34 ms | 193 to 240 ms |
| Listing and reading through the binding itself | 19 to 27 ms | |

The last step (the commit "Read a pack's blocks without describing each in Python") was taken back, when the binding came to describe blocks
by itself. Of what is left, the largest part is SGLang's own computing of addresses. Copying small pages into large blocks was not tried.

## A bug that the tests found

With two threads on one store, a failed append took its pack out of the process's index until it had been opened again, and the other
thread's search then missed a stored prefix. A failed handle is now only marked. Nor may a late answer replace a newer one.
