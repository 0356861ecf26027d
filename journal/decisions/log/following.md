# A follower waits for hints, and believes only a refresh

**Slots say when to look, at a bounded rate, and the follower then reads as any reader does** (R24).

## The problem

A session could only be polled. Polling 1,000 idle sessions once a second cost 1.2 cores, and 500 polling readers left an owner a fortieth of its appends (measured). A standby needs to follow too.

## Who is believed

| Option | Why it lost or won (reasoned) |
|---|---|
| The owner tells the slots what is chosen, and one slot sends the mark and the headers | One request for each change. But a call that begins after an acknowledged append could miss it, and the owner pays a message more |
| Waits at a majority, which double as the read | Four times the idle cost, and a second implementation of R10, which cold votes change |
| One standing subscription for each client and node | The cheapest when idle. It needs state that outlives requests, and rules for losing it |
| **A `Wait` at two slots as a hint, and then a refresh** | No new rule of safety. A wrong hint costs time only |

*Nothing has changed* rests on a refresh too, at the end of the timeout. Otherwise two slots that the owner cannot reach would make it a wrong answer. That refresh needs time of its own, so a call may outlast its timeout. A fixed
grace of a second was rejected: a lost message takes longer than that to be noticed, and a wait of ten seconds would then fail under a tolerated fault.

Each renewed `Wait` goes to the next slot. That replaces a periodic refresh as the cure for a slot that misses marks, and spreads a crowd over all slots.

## Idle followers

Measured with `bench/python/following.py idle`: 1,000 sessions, 20 nodes with TLS, asyncio, one run each on a busy machine. The cores are beyond the 0.18 that the nodes use without followers.

| | Timeouts of 10 s: nodes, client | Timeouts of 1 s |
|---|--:|--:|
| Waits of 1 s, sent anew for each call, and each follower on its own timers | 0.40, 0.22 | 0.80, 0.58 |
| Waits of 4 s that outlast a call, one ping for each node, and timers on a common grid | 0.04, 0.06 | 0.14, 0.37 |

The wrong guess was that 3,300 requests a second are cheap. Each woke a sleeping thread at both ends, for 180 µs in all. The three changes were not measured apart. Their price: if both slots miss a mark while their nodes live, the follower
learns of it after up to 5 s in place of 1.5.

## A crowd

Followers cannot know how many they are, so the slot paces its hints: 100 a second, after a burst of 80. A lone follower moves from slot to slot, and is never held back. Sharing one refresh among a process's handles
would not help followers in separate processes, and was not built.

## What was written

No list is kept. The extents since the last report say which blocks they wrote, and each block's origin (R19) tells a caller's write from a copy. A read-only handle that never follows pays for one small baseline. A report can
also be taken back by restoring the baseline, which is how a cancellation in asyncio loses nothing.

Threads that block in Python woke ten times a second to let signal handlers run. Only the main thread needs that, so the others now sleep for 5 s.

## The standby

It is no feature of the library: `await_changes`, `restore` with `have`, and a resume through the same client. The lab plays it in `storm-standby`, and its checker judges the held blocks as it does a stream's.

## Figures, and what is left

Measured with `bench/python/following.py delay`: 20 nodes with TLS, appends of 4 KiB, one run each on a shared machine, before the Waits were made longer. The time runs from the owner's acknowledgement.

| One follower | Appends a second | Median | p99 |
|---|--:|--:|--:|
| Paced | 198 | 1.3 ms | 3.1 ms |
| Paced, with a read-only token | 220 | 1.0 ms | 5.1 ms |
| Flat out | 959 | 1.4 ms | 4.4 ms |
| Flat out, with a read-only token | 845 | 1.6 ms | 4.1 ms |

- **500 followers leave an owner [over 80% of its rate](../../runs/bounds-of-claims-forks-and-http.md),** where the target is half.
- **The standby met its target of 40 ms in two of three runs** of `storm-standby`, with [24 and 41 ms](../../runs/where-the-time-goes.md#the-bounds), and later 23.
- Idle followers meet the target of 0.2 cores with timeouts of 10 s, and miss it with 1 s, at 0.5. Most of that is in the client. The last refresh could ask a bare majority, and copy no view.
- Following was timed only through asyncio. The command line has no form of it.
- The simulator's runs with disks and with drafts have no followers, and the oracle does not refuse one label at two generations.
