# Lateness: one verdict, one budget, and nothing sent twice

**Outcome.** A process judges each peer and itself in one place, pays for every reaction to lateness from one budget, and
leaves lost packets to TCP. A starved machine that used to stay collapsed is timely again within seconds.
[The page on lateness](../../../docs/internals/lateness.md) describes the design.

Two of [200 real machines](../../runs/real-fleet.md) fell behind and never recovered, and [pacing the dials](../network/connections.md) did not cure it. Every
stage had its own timeout, and each timeout sent more. No single one of them sustained the collapse.

| Option | Why not, or why |
|---|---|
| One more limiter, for the reaction that costs most | The dialler had three already, and the load moved to the next reaction |
| No reaction to lateness | It stays timely under strain, but a dead rack then stops every call |
| Longer timeouts | They slow the main job, and any fixed one is too short for some overload |
| **Verdicts, a budget and a patience that all reactions share** | Chosen |

Over TCP a request is never lost unless its connection is, so resending went, and with it the dialler's limiters. `10fe295` removed 29
timeouts and added five, but these files grew from 5,778 lines to 5,844.

## What failed

- *A counter that late answers raise and timely ones lower,* as in Lifeguard, was rejected on paper. After a failure the timely
  answers come first and the late ones together, so 15 dead peers of 100 would look like our own fault. The verdict therefore
  looks at the peers that were *asked* last.
- *"Timely" relative to the usual round trip* would make every answer timely in a steady overload, and the budget would never
  empty. The budget uses a fixed 0.1 s. The verdicts stay relative, or a busy storm would take 6 s to see a dead rack.
- *The window alone did not hold back new reads.* A read of silent holders has nothing in flight. In a simulated partition all
  333 waiting reads began, searched, and were read again, which cost 58 requests for each call after it healed, against 20
  as usual. With at most 16 in progress while the process blames itself, it was 34, most of it the backlog itself.
- *Putting off a listing made a gap look lasting.* The wait for missing headers counted time, although the budget had kept it from
  asking. It now waits for each holder's answer or failure.
- *Slower accusations hid the false alarms* that keep a block from being called lost. The calm that a presumed death needs now
  begins when accusations are prompt again.

## What it measured

One core carries six nodes, 20 clients and a tunnel for their packets, with TLS. A call is *timely* if it takes under a second. The machine
was busy, so only large differences count. No call failed in the three runs of `6a00fd2`.

| Trigger | `c66b8df` | `10fe295` | `6a00fd2`: timely after, s | and its worst 5 s against the best |
|---|---|---|---|---|
| An eighth of the core for 10 s | Never recovers, 1,059 calls fail | Timely after 3 s | 0, 1, 0 | |
| The link capped at 5 Mbit/s for 10 s | Never recovers | After 5 s | 4, 4, 4 | |
| Eight times the load on the machine | Never recovers | After 7 s, and 71% | 1, 1, 2 | 79%, 84%, 70% |
| Eight times the load on the nodes alone | After 14 s or more | After 20 s | 1, 3, 0 | 87%, 99%, 98% |

The third row has no slack against its aim of 70%, and earlier builds fell to 50% on slower machines.

## Sharing overloaded holders

Reads can be served newest first, but a session's writes cannot, so their backlog decides how long recovery takes. Most of these figures
are from rented machines, whose speed varied by half. Batching releases was not kept, because it holds memory for longer.

| With eight times the load on the nodes | Timely after | Worst 5 s against the best |
|---|--:|--:|
| `10fe295`: pieces of 16 KiB on a small window | 20 s | 87% |
| Pieces of 64 KiB on a link that has been fast (`1bf7ac1`) | 10 s, and never on a slower machine | 74%, 88% |
| Late reads go one at a time while the holders are slow | 10 s, 11 s | 64%, 64% |
| At most 25 ms in flight, in place of 100 (`9e6c19a`; `9bf30fd` has the switches) | 0, 1 and 4 s | 56%, 76%, 72% |
| **Writes keep four pieces in flight while reads wait** (`cc3717a`) | 2 s | 87% |
| The same, with releases batched for a second | 2 s | 95% |

**The size of pieces** was compared on the simulated storms, as the slowest resume over its wire time for three seeds.

| | storm | storm-shallow |
|---|---|---|
| 16 KiB until the window has grown, as before | 1.13, 1.38, 1.15 | 1.09, 1.07, 1.12 |
| Always at least 64 KiB (`1bf7ac1`, with a switch) | 1.30, 1.41, 1.26 | 1.17, 1.12, 1.28 |
| 64 KiB until the link proves slow (`1bf7ac1`) | 1.13, 1.40, 1.15 | 1.12, 1.08, 1.14 |
| **Small until it proves fast, but a small fragment is not cut** (`41f5662`) | 1.15, 1.40, 1.16 | 1.11, 1.07, 1.14 |

With up to 80 ms of jitter, a simulated rebuild took 31 s while hedges were free, 61 s with the budget, and 38 s with pieces of 64 KiB.
Using those always made repair a fifth slower on slow links.

## The least retransmission timeout

`10fe295` also went back from 20 ms to Linux's 200 ms. The simulator drops no packets, so only real runs of storm-shallow showed
the price. These are three seeds with TLS on a quiet machine, as the slowest time over its wire time.

| | Ready | Full state |
|---|---|---|
| `c66b8df`, 20 ms | 1.23, 1.21, 1.17 | 1.16, 1.05, 1.13 |
| `cc3717a`, 200 ms | 1.21, 1.32, 1.28 | 1.34, 1.30, 1.27 |
| `b3eb99c` with 20 ms | 1.21, 1.18, 1.39 | 1.11, 1.19, 1.18 |
| **`b3eb99c` with 50 ms** | 1.19, 1.17, 1.25 | 1.13, 1.18, 1.18 |

The short timeout was not what sustained the collapse. With 20 ms, the starved machine was timely again at once, and the capped link
after 4 s. We chose 50 ms, which does as well here and leaves more room for a sudden delay.

**One append in 60 still took 250 ms on those links, for two reasons that a trace of the kernel's TCP events showed.** The writer kept its
allowance for a late thread from the busy preload, so its window grew to 2 MB before a buffer of 190 KB. The host's own queue then refused all
the packets of some connection, and with none in flight Linux waits for a fixed 200 ms, whatever the least timeout is. The pings that followed went
over the shared connection, and so did not wake it. Smaller pieces and cheaper hedges had not helped. One run each of 101 appends, in ms:

| | Median | Ninth decile | Slowest |
|---|--:|--:|--:|
| Before | 41 | 72 | 260 |
| A ping follows a piece that a live holder owes, on the same connection | 46 | 72 | 148 |
| **and a pause ends the allowance** | 31 | 48 | 68 |

Three shortened runs on a quiet machine agree: the slowest append fell from 260, 273 and 258 ms at `f56a34f` to 68, 79 and 74 at `4f95b1e`, which also has two
other changes. storm-busy's resume p99 went from 1.33, 1.35 and 1.42 to 1.35, 1.39 and 1.49. That is within the spread, but higher with each seed.

## Twice the capacity

A client refuses a read whose turn has not come near its deadline, and hedges of writes come out of the budget. Before, each read started just
in time to be cut off, and each hedge of a write made room for the next: 59,191 in a minute, against 1,710 at the peak. Measured with
overload.toml, one run each. Reads alone, with 192 MB/s offered to links that carry 100, went from 31.7 to 89.8.

| MB/s | peak | offered | done before | done after |
|---|---|---|---|---|
| writes alone | 66.4 | 160 | 43.9 (66%) | **63.0 (95%)** |
| both | 72.7 | 160 | 52.3 (72%) | **85.0**, of which 65.7 reads |
| writes alone, simulated | 65.9 | 160 | 47.0 (71%) | 61.4 (93%) |
| both, simulated | 72.8 | 160 | 54.3 (75%) | 65.3 (90%) |

The refusal first came after three quarters of the deadline, which failed reads of a backlog that was gone 5 s later. It now comes after fifteen sixteenths.
