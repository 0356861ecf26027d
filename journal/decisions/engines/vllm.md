# The tier for vLLM finds a prompt's KV cache by its hashes

**The outcome.** A session holds a branch of the tree of prompts, and is named by the hash at which it begins. Requests
need no id and there is no index, and the hit rate is [that of an ideal store](#against-an-ideal-store).

Where to plug in was reasoned. The price is an experimental interface, so the logic is in `shardkeep.kvcache`, which knows no engine.

| | |
|---|---|
| A connector of our own | It would run in every worker, so a session would have one writer for each rank, and we would have to copy from GPUs, which we cannot test |
| A backend of LMCache or SGLang | They were not told the conversation when they write, which the first design needed |
| **A secondary tier of vLLM's offloading connector** | One process sees one host buffer for all ranks, which suits a single writer, and vLLM does the copies |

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
| The same, if reading is no [use](../space/eviction.md#a-readers-use) | 94.6% | 0.81 | 86.7% | 11 |
| The same, if a prompt cuts off any short tail that differs | 58.7% | 1.00 | 57.2% | 9 |

A long branch keeps its dead tail alive, and a session for each chunk would cost a write to etcd for every few tokens. Ids saved opens, but
hit less often, and let anybody who knew one replace its cache.

Everything is critical. Of a prompt of 1,203 tokens, 1,152 were found after a power event. Without the chunk that ends at token 512, Llama
found 384 and Gemma 3 none, and without the last chunk 1,024 and none.

## Against an ideal store

`bench/python/kv_replay.py` replays the recorded sessions on a real cluster of 14 nodes. The figures are counts, and were measured once:

| 24,989 requests | Branches | Hits | Ideal | Memory over the ideal's | Opens a request, and p99 | Creates a request | Writes to etcd a request |
|---|---|--:|--:|--:|--:|--:|--:|
| Kept for an hour | 16k | 96.13% | 96.13% | 1.00 | 9.2, 33 | 0.34 | 2.12 |
| | **32k** | 96.13% | 96.13% | 1.02 | 5.8, 17 | 0.19 | 1.27 |
| Kept within 5M tokens | 16k | 94.96% | 95.08% | 1.00 | 8.9, 32 | 0.43 | 3.64 |
| | **32k** | 94.92% | 95.08% | 1.00 | 5.5, 17 | 0.23 | 2.18 |

Both lengths meet the aim of one point and 1.15 times the memory, so we took 32k tokens, because each open is 15 more nodes to meet. The
ideal store's index would take only 0.95 writes a request. Most of ours are the proofs with which holders free a deleted session.

A chat template drops the model's reasoning from the next prompt, so every turn would begin a branch. A prompt may therefore cut off a tail
that has only ever been an answer. With 1,024 tokens dropped in each turn:

| | Hits (ideal: 95.14%) | Memory | Creates a request | Opens a request, and p99 |
|---|--:|--:|--:|--:|
| Answers stay | 95.14% | 1.07 | 1.21 | 29.5, 104 |
| **Answers give way** | 95.14% | 0.93 | 0.29 | 6.4, 10 |

## Never harming the engine

- A request takes a branch over only to append, and a fenced one opens it again. A lock in the process would have queued all requests
  with one system prompt.
- A request is offered each chunk once. Otherwise it spins after a failed load, and with 8 chunks and room for 4, vLLM 0.32 loaded
  285,924 in 100 s.
- After an opening has timed out, requests stop waiting until one succeeds. With deadlines alone, a dead cluster would delay them all.
- A session's name has a fingerprint of the model. Hashing all weights would add minutes to a start, so it samples a folder's files, and
  demands a `revision` for anything else.

## Speed

`make bench-vllm` moves 256 chunks of 2 MiB in alternating bursts, and the aim was 0.9 of the C++ client's rate. These are three runs on an
idle machine, while a session was still a conversation:

| MB/s | C++ stream | C++ batch | Tier | Tier over the faster |
|---|--:|--:|--:|--:|
| Store | 3,382, 3,320, 3,384 | 3,400, 3,313, 3,375 | 3,219, 3,039, 3,114 | 0.95, 0.92, 0.92 |
| Load | 5,903, 5,507, 5,602 | 5,858, 5,525, 5,664 | 5,924, 5,695, 5,734 | 1.00, 1.03, 1.01 |

The tests compare exact tokens, which is steady: among 2,478, the best candidate led by at least 0.002 in log probability, and loading
changed that lead by at most 0.00005.
