# The tier for vLLM finds a prompt's KV cache by its hashes

**The outcome.** A session holds a branch of the tree of prompts, and is named by the hash at which it begins. Requests
need no id and there is no index, and the hit rate is [that of an ideal store](#against-an-ideal-store).

**The problem.** The gigabytes in an agent's session are an inference engine's KV cache, and no engine could use
shardkeep. An engine is also an unforgiving caller. Its scheduler is one thread that must not wait, vLLM never times out
a pending load, and a wrong chunk changes the tokens without any error.

## Where to plug in (reasoned)

| | |
|---|---|
| A connector of our own | It would run in every worker, so a session would have one writer for each rank, and we would have to copy from GPUs, which we cannot test |
| A backend of LMCache or SGLang | They were not told the conversation when they write, which the first design needed |
| **A secondary tier of vLLM's offloading connector** | One process sees one host buffer for all ranks, which suits a single writer, and vLLM does the copies |

The price is an experimental interface: its constructor, its jobs and `on_new_request` all changed between 0.32 and 0.36.
So the logic is in `shardkeep.kvcache`, which knows no engine, and each release has an adapter of about 30 lines over a
common base.

## What a session holds

**At first, one conversation,** named by an id in the request (last in `90af13e`). That was a wrong guess about clients:
ordinary ones send no id, so the tier silently ignored them, and sub-agents send their parent's. These ways to do without
were simulated on 350 recorded sessions of coding agents, with chunks kept for an hour or within 5M tokens:

| A session is | Hits, an hour | Memory | Hits, 5M tokens | Opens a request |
|---|--:|--:|--:|--:|
| (An ideal store) | 96.2% | 1.00 | 92.4% | |
| A conversation, if every request had the right id | 95.9% | 0.86 | 90.6% | 1 |
| Whatever shares the first 1k tokens | 20.3% | 0.09 | 20.3% | |
| Whatever shares the first 16k tokens | 94.3% | 1.04 | 89.4% | |
| A branch of any length | 96.2% | 1.13 | 91.1% | 5 |
| **A branch of limited length** (16k tokens) | 96.2% | 1.01 | 92.7% | 11 |
| The same, if reading is no [use](eviction.md#a-readers-use) | 94.6% | 0.81 | 86.7% | 11 |
| The same, if a prompt cuts off any short tail that differs | 58.7% | 1.00 | 57.2% | 9 |

A long branch keeps its dead tail alive for as long as anybody reads its beginning. A session for each chunk would be the
ideal store, at the price of a write to etcd and 15 nodes to meet for every few tokens.

**Ids are gone.** They saved opens and some memory, and let one conversation be deleted. But they hit less often, and let
anybody who knew an id replace its cache. That did not pay for a second way of storing.

**Everything is critical.** We had expected the first and the newest few blocks to be enough, as for other sessions. A
trial with a prompt of 1,203 tokens showed that a hole costs all that follows it, and with sliding windows all before it:

| Tokens found (measured) | Llama | Gemma 3 |
|---|--:|--:|
| The server and 3 racks killed | 1,152 | 1,152 |
| The chunk that ends at token 512 fails | 384 | 0 |
| The last chunk fails | 1,024 | 0 |

**The index is the blocks' names,** as for [the checkpointer](checkpointer.md). They arrive with a resume, so a lookup is
a dictionary's. A read is by index, and an owner may meanwhile have put another chunk there, so every load compares the
name that came with the bytes.

**A branch agrees with a prompt up to the last chunk that they share,** and not up to the first that it lacks. A hash covers
all earlier tokens, so this is sound. It lets a branch take chunks in any order, and the few that a sliding window keeps.

## Against an ideal store

`bench/python/kv_replay.py` replays the recorded sessions through the real code on a real cluster of 14 nodes, with a shared
system prompt of 12,000 tokens. The script itself deletes idle sessions, by the recording's clock. The figures are counts,
and were measured once:

| 24,989 requests | Branches | Hits | Ideal | Memory over the ideal's | Opens a request, and p99 | Creates a request | Writes to etcd a request |
|---|---|--:|--:|--:|--:|--:|--:|
| Kept for an hour | 16k | 96.13% | 96.13% | 1.00 | 9.2, 33 | 0.34 | 2.12 |
| | **32k** | 96.13% | 96.13% | 1.02 | 5.8, 17 | 0.19 | 1.27 |
| Kept within 5M tokens | 16k | 94.96% | 95.08% | 1.00 | 8.9, 32 | 0.43 | 3.64 |
| | **32k** | 94.92% | 95.08% | 1.00 | 5.5, 17 | 0.23 | 2.18 |

The aim was one point and 1.15 times the memory. Both lengths meet it, so we took **32k tokens,** because each open is 15
more nodes to meet. Longer ones were not measured. The ideal store's index would take 0.95 writes a request, which is fewer
than ours. Most of ours are not creates or deletions, but the proofs with which holders free a deleted session. Nodes batch
and pace those.

**An answer gives way to the next prompt.** The recording has only prompts, but a server stores its answers too, and a chat
template drops the model's reasoning from the next prompt. Every turn would then begin a branch. So a prompt may cut off a
tail that has only ever been an answer, which the blocks' names tell. No prompt depends on such a tail, which is why this
does not share the fate of the last row above. With 4 conversations, branches of 32k and 1,024 tokens dropped in each turn:

| | Hits (ideal: 95.14%) | Memory | Creates a request | Opens a request, and p99 |
|---|--:|--:|--:|--:|
| Answers stay | 95.14% | 1.07 | 1.21 | 29.5, 104 |
| **Answers give way** | 95.14% | 0.93 | 0.29 | 6.4, 10 |

## Who owns it (reasoned)

Nobody, for long. A request reads through read-only handles, takes a branch over when it has something to append, and
releases all when it ends. So a server has no state for an idle prefix, and nothing to invalidate. A request that is fenced
pauses, opens the branches again and stores what is still missing. A lock within the process would have been a second
mechanism for the same race, and would have queued all requests with one system prompt behind each other.

## Never harming the engine

- The scheduler only queues work for one thread with an event loop. For 4,096 chunks, the store's `load` and `store` each
  took 0.2 to 0.4 ms of the caller's CPU, and a lookup under 2 µs. The two threads share the GIL, and a polling caller
  was mostly held up for at most 6 to 9 ms in a transfer, and once for 19 (measured on a busy machine).
- vLLM asks again after a failed load, and a tier that still answers *hit* makes the request spin for ever. If a
  conversation exceeds the host buffer, vLLM 0.32 also drops the first chunks for the last and back again: with 8 chunks
  and room for 4, it loaded 285,924 in 100 s (measured). One rule covers both: a request is offered each chunk once, and
  none after its deadline.
- With deadlines alone, a dead cluster would add the whole timeout to every request. So after an opening has timed out,
  requests stop waiting for theirs until one succeeds. Their openings are the probes, so this needs no timer. The price
  is that the first request after an outage may recompute needlessly.
- A key says nothing of the model, so the session's name has a fingerprint. vLLM shows a tier only the model's name and
  the cache's layout, and hashing all the weights would add minutes to a start. So we sample the files of a folder, and
  demand a `revision` for anything else. At first any folder would do, but for a model in an object store vLLM's folder has no
  weights. We had also missed that LongRoPE depends on `--max-model-len`. Flags such as `--hf-overrides` remain invisible, and the guide says so.

## Speed

`make bench-vllm` moves 256 chunks of 2 MiB through the tier, and as many blocks through the C++ client, in 24
alternating bursts. The aim was 0.9 of the C++ client's rate. These are the medians of each of three runs, with 14 nodes
on loopback on an idle machine of 32 cores (measured while a session was a conversation):

| MB/s | C++ stream | C++ batch | Tier | Tier over the faster |
|---|--:|--:|--:|--:|
| Store | 3,382, 3,320, 3,384 | 3,400, 3,313, 3,375 | 3,219, 3,039, 3,114 | 0.95, 0.92, 0.92 |
| Load | 5,903, 5,507, 5,602 | 5,858, 5,525, 5,664 | 5,924, 5,695, 5,734 | 1.00, 1.03, 1.01 |

A job is one `append_batch` or `read_batch` straight on vLLM's buffer, so Python touches no byte. We have not traced the
5 to 8% that stores lose. The tier's blocks have names, and those of the C++ client here have none.

## Testing on a CPU

- **Exact tokens are a steady test.** Loading and recomputing round differently, which could flip a near tie. Among
  2,478 tokens that the tests compare, the best candidate led by at least 0.002 in log probability, and that lead
  differed between the two ways by at most 0.00005 (measured). Prompts and weights have fixed seeds.
- **A tiny model can ignore its context.** With tied embeddings, Gemma repeated one token whatever was loaded. So the
  embeddings are untied, and a test shows that a corrupted chunk changes the tokens.
- **The test of the small host buffer at first passed without the rule that it tests.** Its steps were faster than a
  load, so the buffer was always busy. It now lets each load end within a step.
- **Starting the servers takes most of the time.** On a busy machine that forbids writing bytecode it took 77 s, and 40 s
  once the installer compiled the packages. So the tests of one model share three servers.
- Killing a server's whole process group left three files in `/dev/shm` each time. Python's resource tracker is now
  spared, and removes them.
