# The fleet simulator as a quick loop for the data path

A real storm takes minutes, tens of gigabytes and a quiet machine. The [fleet simulator](fleet.md) takes seconds, but it had its
own copy of the traffic generator, hid a header of the store, and knew only long first-in first-out queues.

## One generator

The two copies had drifted apart in what they counted as a settled block, in what followed a failed creation, and in their draws.

| option | |
|---|---|
| run the public client in the simulator | it owns a thread and real bytes |
| share the history too, as JSON objects | a fleet makes 3 million calls a second, and records a sample of them |
| **share the drivers, on a `Backend` that makes and records the calls** | chosen. Where the copies differed, the real one's behaviour stands |

## A seam for the store

| option | |
|---|---|
| a template parameter | would spread through `core/holder/`, `core/repair/` and `core/server/` |
| the real index on a fake arena | 28 GB for the fleet's index alone |
| **an interface, `Storage`** | chosen. A call costs one indirect jump. A holding walks its own records, so a listing needs no further look-up |

The cost to a real node was reasoned and not measured. A simulated storm gave the same report before and after. With the seam, the shared generator and the
conditions below, 100 nodes under fleet.toml's load took 24.4 s of CPU against 23.4, in the same memory (one run each, side by side on a busy machine).

## The conditions

**Priorities.** A link computes a message's time when the message reaches it, which is cheap but cannot foresee a more urgent one.
Real queues with an event for each frame would multiply the events. So a link counts the time that it has promised to more urgent
queues, and a waiting message moves back by as much as that count has grown.

**Queue.** Drops are not modelled. What follows a drop depends on the congestion control and on which frame of a burst is hit, so
any model of it at the level of messages would have been fitted to one workload. Overflows are counted instead: storm-shallow has 440,000 to
510,000, and storm-busy, with the same load and queues of 20 ms, has 22 to 277.

**Busy.** The first idea was that a process owns one slice in every three, which would make most wake-ups wait. A thread that slept
for 1 to 4 ms beside two spinning threads on one core showed otherwise (measured, on a busy machine):

| work after each wake-up | median wait | p90 | p99 | mean |
|---|--:|--:|--:|--:|
| 0.02 ms | 0.07 ms | 0.09 | 3.6 | 0.17 |
| 0.3 ms | 0.07 ms | 3.3 | 8.2 | 0.73 |

It mostly runs at once, and pays for the CPU that it has used with a rare wait of about 4 ms. The model does that.

## How well it agrees

`tools/lab run workloads/W.toml --sim --seed N` for seeds 1 to 3, with the data path of 0.1.0. Each cell is simulated / measured. The measured
figures are from `fdd2ae1`, with other seeds, mostly one run each, and with some conditions imitated by hand. Bold is where they clearly differ.
The time is that of the whole command, on one core of a busy machine.

| workload | takes | resume p99 over wire | whole state over wire | others' reads, worst 5 s |
|---|--:|--:|--:|--:|
| storm | 9 to 13 s | 1.10 to 1.30 / 0.96 to 1.17 | 1.11 to 1.20 / 0.80 to 1.15 | 2.8 to 3.6x / 2.7 to 4.8x |
| storm-kv | 3 s | 1.12 to 1.23 / 1.05 to 1.19 | the same | 7.4 to 9.8x / 8 to 11x |
| storm-priorities | 3 to 5 s | as storm-kv, since nothing is marked | | |
| storm-fast | 3 to 5 s | **1.25 to 1.31 / 1.48 to 1.58** | 1.21 to 1.23 / 1.05 to 1.25 | 2.5 to 2.6x / 2.1 to 2.4x |
| storm-shallow | 5 to 6 s | 1.07 to 1.09 / 1.19 | 1.01 to 1.06 / 1.16 | 3.2 to 3.8x / |
| storm-busy | 5 to 7 s | 1.13 to 1.23 / 1.19 | **1.07 to 1.10 / 1.39** | 3.1 to 5.1x / 4x |
| storm-far | 10 to 13 s | 1.84 to 1.97 / | 2.2 to 2.5 / | 2.6 to 5.5x / |
| storm-late | 11 to 13 s | 0.93 to 1.19 / 1.10 | 1.7 to 3.0 / 1.9 | **3 to 23x / 42x** |
| trace | 6 to 8 s | **1.8 to 3.5 / 6.0** | 1.21 to 1.33 / 1.10 | |
| power-fast | 4 to 5 s | 1.13 to 1.42 / 1.4 | | during repair, 2.3 to 2.7x / 2.9x |

Three more things that it misses. In storm-shallow, appends before any fault have a p99 of 45 to 54 ms, against 245 measured. In storm-fast,
appends suffer at most 1.4x, against 6 to 7x. And in storm-far the median read goes from 37 to 84 ms under the delay, where 28 real machines, on faster
links, went from 10 ms to 10 s.

A throw-away build gave each of four classes its own connections and queue. In storm-priorities, others' worst 5 s then fell from between 142 and 178 ms to
between 24 and 29, with resumes at 1.16 to 1.19 (simulated). The same trial on real processes went from between 174 and 237 ms to 44 and 48, with resumes at 1.16 and 1.25.
