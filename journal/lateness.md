# Lateness: one verdict, one budget, and nothing sent twice

**Outcome.** A process judges each peer and itself in one place, pays for every reaction to lateness from one budget, and
leaves lost packets to TCP. A starved machine that used to stay collapsed is timely again within seconds.
[The page on lateness](../docs/internals/lateness.md) describes the design.

## The problem

Two of [200 real machines](real-fleet.md) fell behind and never recovered, and [pacing the dials](connections.md) did not
cure it. It reproduces on one core that carries six nodes, 20 clients and a tunnel for their packets. That core is 80%
idle. After ten seconds with an eighth of it, `c66b8df` finished no call for the next 50 s, opened 1,300 sockets a second,
and failed 1,059 calls.

Every stage had its own timeout, and each timeout sent more: a hedge, a ping every 0.5 s, a search, a reload of the manifest, a
new ballot, a roll. Below them, a retransmission timeout of 20 ms sent packets several times, and a user timeout of 3 s replaced
slow connections with new handshakes. No single one of these sustained the collapse.

## The options

| Option | Why not, or why |
|---|---|
| One more limiter, for the reaction that costs most | The dialler had three already, and the load moved to the next reaction |
| No reaction to lateness | It stays timely under strain, but a dead rack then stops every call |
| Longer timeouts | They slow the main job, and any fixed one is too short for some overload |
| **Verdicts, a budget and a patience that all reactions share** | Chosen |

Three things then turned out to be removable.

- **Resending.** Over TCP a request is never lost unless its connection is. So the timeouts of rounds, listings, pieces and
  fragments went, and one ping behind an old call replaces them all.
- **The dialler's limiters.** With one socket for 20 s, there is nothing to pace.
- **The gateway's own memory of timeouts.** Placement asks the same verdicts.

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

The load is five reads of 512 KiB to one overwrite, arriving at random, with TLS. A call is *timely* if it takes under a second. These
are single runs on four cores of a machine that was busy with builds, so only large differences count.

| Trigger | `c66b8df` | `10fe295` |
|---|---|---|
| An eighth of the core for 10 s | Never recovers, 1,059 calls fail | Timely after 3 s, none fails |
| The link capped at 5 Mbit/s for 10 s | Never recovers | After 5 s, none fails |
| Eight times the load on the machine | Never recovers | After 7 s. The worst 5 s did 71% of the best |
| Eight times the load on the nodes alone | After 14 s or more | After 20 s, because writes queued behind writes |

The old figures of the last three rows were measured earlier, on another machine. The last row led to the rules below.

## Sharing overloaded holders

Reads can be served newest first, but a session's writes cannot. So a backlog of writes decides how long recovery takes. A write
also costs the holders about three reads, so the more writes are served during an overload, the fewer calls are. The first row and the
figures of 10 s and 74% are from the busy machine. The rest are from rented machines, whose speed varied by half.

| With eight times the load on the nodes | Timely after | Worst 5 s against the best |
|---|--:|--:|
| `10fe295`: pieces of 16 KiB on a small window | 20 s | 87% |
| Pieces of 64 KiB on a link that has been fast (`1bf7ac1`) | 10 s, and never on a slower machine | 74%, 88% |
| Late reads go one at a time while the holders are slow | 10 s, 11 s | 64%, 64% |
| At most 25 ms in flight, in place of 100 (`9e6c19a`; `9bf30fd` has the switches) | 0, 1 and 4 s | 56%, 76%, 72% |
| **Writes keep four pieces in flight while reads wait** (`cc3717a`) | 2 s | 87% |
| The same, with releases batched for a second | 2 s | 95% |

Batching releases was not kept, because it holds memory for longer and one run does not show a gain. Before the fourth row, a ping
was repaid by its own answer, and pings were up to a tenth of an overloaded client's messages. They now cost four.

**The size of pieces** was compared on the simulated storms, as the slowest resume over its wire time for three seeds.

| | storm | storm-shallow |
|---|---|---|
| 16 KiB until the window has grown, as before | 1.13, 1.38, 1.15 | 1.09, 1.07, 1.12 |
| Always at least 64 KiB (`1bf7ac1`, with a switch) | 1.30, 1.41, 1.26 | 1.17, 1.12, 1.28 |
| 64 KiB until the link proves slow (`1bf7ac1`) | 1.13, 1.40, 1.15 | 1.12, 1.08, 1.14 |
| **Small until it proves fast, but a small fragment is not cut** (`41f5662`) | 1.15, 1.40, 1.16 | 1.11, 1.07, 1.14 |

## What the old reactions had hidden

- *A peer stayed silent after its last call was cancelled.* The pings before each write had healed that by accident. Without them a
  few simulated reads took 250 ms in place of 5, until a peer that is asked nothing stopped owing an answer.
- *Repair under heavy jitter was fast only because it hedged for free.* With up to 80 ms on each packet, its window falls to one
  piece. A rebuild took 31 s before, and 61 s with the budget. Pieces of 64 KiB under such jitter bring it to 38 s. Using them always
  made repair a fifth slower on slow links. All of these are simulated.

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

One cost remains. On those links about one append in 60, usually a process's first, takes 250 ms, where `c66b8df` took at most 165.
The mean is the same. We suspect Linux's fixed 200 ms before it retries a packet that the host's own queue has refused, but have not shown it.
Neither smaller pieces nor cheap hedges for a piece that is long left behind removed it.

## Three runs of each trigger

These are of `6a00fd2`, with each run on four cores of a busy machine, at a raised priority. No call failed.

| Trigger | Timely after, s | Worst 5 s against the best |
|---|---|---|
| An eighth of the core for 10 s | 0, 1, 0 | |
| The link capped at 5 Mbit/s for 10 s | 4, 4, 4 | |
| Eight times the load on the machine | 1, 1, 2 | 79%, 84%, 70% |
| Eight times the load on the nodes alone | 1, 3, 0 | 87%, 99%, 98% |

The third row has no slack against its aim of 70%, and earlier builds fell to 50% on slower machines.

## The count

`10fe295` removed 29 timeouts and added five, which left 133 of 157 in all. The files of these mechanisms grew from 5,778 lines to
5,844, of which the backlog is about 100. So there are fewer timeouts, but not fewer lines.
