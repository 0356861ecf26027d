# The tier for vLLM takes a conversation over for each request

**The problem.** The gigabytes in an agent's session are an inference engine's KV cache, and no engine could use
shardkeep. An engine is also an unforgiving caller. Its scheduler is one thread that must not wait, vLLM never times out
a pending load, and a wrong chunk changes the tokens without any error.

## Where to plug in (reasoned)

| | |
|---|---|
| A connector of our own | It would run in every worker, so a session would have one writer for each rank, and we would have to copy from GPUs, which we cannot test |
| A backend of LMCache or SGLang | They are not told the conversation when they write |
| **A secondary tier of vLLM's offloading connector** | One process sees one host buffer for all ranks, which suits a single writer, and vLLM does the copies |

The price is an experimental interface: its constructor, its jobs and `on_new_request` all changed between 0.32 and 0.36.
So the logic is in `shardkeep.kvcache`, which knows no engine, and each release has an adapter of at most 30 lines over a
common base.

## What a session holds

**One conversation, not a global index of content.** In Mooncake's published chat trace, 85% of the reusable blocks
continue their own session, and sharing nothing costs 9% more memory (measured; agents may share more). A global index
would need the master that shardkeep does without. Sub-agents do branch, so a request can name a parent. The child
stores its own copy of the prefix, because a reference would break when the parent diverges or is evicted.

**Everything is critical.** We had expected the first and the newest few blocks to be enough, as for other sessions. A
trial with a prompt of 1,203 tokens showed that a hole costs all that follows it, and with sliding windows all before it:

| Tokens found (measured) | Llama | Gemma 3 |
|---|--:|--:|
| The server and 3 racks killed | 1,152 | 1,152 |
| The chunk that ends at token 512 fails | 384 | 0 |
| The last chunk fails | 1,024 | 0 |

**The index is the blocks' names,** as for [the checkpointer](checkpointer.md). They arrive with a resume, so a lookup is
a dictionary's. A read is by index, and a parent may meanwhile have put another chunk there, so every load compares the
name that came with the bytes.

**A prompt that diverges truncates the session** (reasoned). Keeping every branch would grow a session without bound,
and emptying single blocks would leave their names behind. The cut waits until there is a new chunk to store, so a
request that only repeats a part of the conversation frees nothing.

## Who owns it (reasoned)

| | |
|---|---|
| Keep handles between turns | It saves a resume, but another server may have fenced the handle, and its index would then be stale. Finding out takes a round trip too, and the handles need a cache with a bound |
| Read through a read-only handle, and take over at the first store | The old server could go on appending, so the index would have to be fetched twice |
| **Take over when a request arrives, and release when the last one ends** | The server has no state for an idle conversation. Opening 4,096 chunks took 16 to 28 ms on loopback (measured on a busy machine) |

Of concurrent requests with one id only the newest stores, because two would cut off each other's chunks in turn.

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
  demand a `revision` for anything else. Flags such as `--hf-overrides` remain invisible, and the guide says so.

## Speed

`make bench-vllm` moves 256 chunks of 2 MiB through the tier, and as many blocks through the C++ client, in 24
alternating bursts. The aim was 0.9 of the C++ client's rate. These are the medians of each of three runs, with 14 nodes
on loopback on an idle machine of 32 cores (measured):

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
