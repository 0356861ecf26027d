# Priorities over first-in first-out links: a window for each class

**Problem.** The yardstick gives critical bytes precedence over everyone's bulk, on links that know no
priorities, between processes that do not know of each other. Meanwhile working sessions must keep reading,
and repair must not be noticed. A sender cannot enforce that: the queues are in the rack's uplink, which it
shares. The first storm took 1.8x of wire time, 2.7x at the median, and other sessions' worst five seconds
were 5.4x their usual p99.

**The design.** All bytes are pulled. Each class has a window that grows until its pieces queue for as long
as that class tolerates (`core/flow/window.h`): at first repair 0.75 ms, bulk 5 ms, critical 10 ms, paced reads without
limit but with a small ceiling. Whoever tolerates less yields, on whatever link they meet.

**Against a fixed window** (simulated storm.toml, mean / worst of 6 seeds; 8a4189a, `SHARDKEEP_WINDOW_KIB`):

| | resume p99 | p50 | full state | others' worst 5 s |
|---|---|---|---|---|
| fixed 2 MiB | 1.35 / 1.79 | 1.38 | 1.60 | 10.4 / 12.9 |
| fixed 512 KiB | 1.27 / 1.39 | 1.36 | 1.47 | 4.8 / 6.7 |
| **by delay** | 1.24 / 1.38 | 1.59 | 1.20 | 2.9 / 4.3 |

A fixed window that happens to suit the link is nearly as good at the tail and better at the median, but
others pay for it, and it suits only that link.

**How the figures were found.** The lab was too noisy to tell 5% apart, so a throw-away packet model of the
storm (links, a rough TCP, and the production gather and scatter) was searched first; it had matched the
lab's read latencies (38 / 101 ms against 40 / 105). `tools/lab run --sim` has since taken its place. The
rows below are from that model, means of 16 to 32 seeds, each against its own reference.

| tried | resume p99 | others' worst 5 s | verdict |
|---|---|---|---|
| Paced reads stop yielding to other people's queues, and writes get a window | 1.32 → 1.32 | 5.5 → 2.6 | kept |
| The same without the window for writes | 1.17 → 1.20 | 2.8 → 3.2 | six times the drops; an append is 7 ms quicker |
| One-way delay from the sender's time stamp, in place of the round trip | 1.21 → 1.22 | 3.2 → 3.2 | no gain for a clock in the protocol; never committed |
| The longest stream tolerates 40% more delay | 1.21 → 1.17 | same | kept; the median goes from 1.43 to 1.52 |
| The same with 200% | 1.23 → 1.16 | same | the median goes to 1.71 |
| `tcp_slow_start_after_idle = 0` on the hosts | same | 3.3 → 3.0 | too little to ask of every host |

**Wrong guesses.**

- That reads were the trouble in the first half second. It was the 54 appends, each pushing 3 MB at once.
- That a larger window protects a paced read. It overflows the queue, and a drop costs more than it gains.
- That TCP would stay out of the way. Appends took up to 1.8 s under CUBIC, which leaves slow start at the
  first queue that it sees. Sockets now use Reno, and the windows are the only bound. This was judged from
  single runs.
- That repair could not be too gentle. With a floor of an eighth of a piece it took 9 to 11 times its wire
  time in simulated power.toml; with half a piece, 5.4, and others' reads were no slower.

**What was left.** The three bounds pulled against each other through one figure, the critical class's delay:
at 8.5 ms others' worst five seconds were near 3x and the median resume 1.7x; at 11 ms, 3.3x and 1.56x.

## Second round: weights, and a word from the holder

**Problem.** The tail was 1.25x on average, and the full state 1.24x. A trace of every piece (simulated, seed 7)
showed why. The senders' uplinks are the limit for the first second, and a threshold of delay is all or nothing:
the *largest* stream happened to have the busiest holders, so it sat at its floor, at 5 MB/s, while small ones
took the rest. Its bulk then spent nine seconds at a window of 10 to 26 KiB. And once the small streams went on
to their bulk, 5 ms against 10 did not keep them out of its way.

| simulated storm.toml, mean / worst | seeds | resume p99 | p50 | full state | others' worst 5 s |
|---|---|---|---|---|---|
| as it was | 12 | 1.25 / 1.40 | 1.63 | 1.23 / 1.36 | 2.75 |
| a floor in proportion to the backlog | 12 | 1.24 / 1.40 | 1.70 | 1.15 / 1.28 | 3.38 |
| the same, with the square of the backlog | 12 | 1.27 / 1.42 | 1.69 | 1.15 / 1.27 | 3.27 |
| the floor, and no bulk at all (to see what there is to gain) | 16 | 1.15 / 1.28 | 1.67 | | |
| the floor, and bulk gives way when a holder says that it serves a critical stream | 16 | 1.17 / 1.31 | 1.68 | 1.11 / 1.29 | 3.24 |
| the same with a window that hardly yields (30 ms, 512 KiB) | 16 | 1.22 / 1.36 | 1.41 | 1.11 / 1.28 | 4.51 |

So the floor is what helps the full state, and the holder's word gets nearly all that there is for the tail. That
word is a bit in replies (`core/flow/strain.h`). It only lowers the delay that bulk tolerates, so idle links are
still used. In trace.toml it takes the resume p99 from 1.84x to 1.35x, and costs the full state 1.17x to 1.32x.

A random search over 17 constants (800 points, 8 to 12 seeds each) then found what else matters: a paced read
may have a larger window while others have most of its path, and a holder that has said *nothing* since a piece
was asked for is hedged at twice the usual latency, not four times. A larger paced window at all times cost
appends 20% and repair 15%. Letting the critical class's tolerance rise slowly gained nothing.

**The simulator's optimum was wrong.** It has no TCP. It wanted 24 ms for the critical class and a write window
that yields, for 1.18x, 1.46x and 2.3x. On real processes that gave a median of **2.21x** and a worst five
seconds of 4.7x. Every connection in a storm is new or has been idle, so each fragment takes five round trips
of slow start: the first append, one fragment at a time, took up to 2 s, and a paced read costs five round trips
whatever its window. Short queues are worth more there than the simulator knows. Measured, in storms cut short
after the critical blocks, one run each:

| critical class's delay | first window for writes | seed | p99 | p50 | median append, ms | fourth slowest read, ms |
|---|---|---|---|---|---|---|
| 24 ms | 768 KiB | 13 | 1.19 | 1.57 | 1,176 | 361 |
| 16 ms | 768 KiB | 13 | 1.16 | 1.41 | 931 | 233 |
| 12 ms | 768 KiB | 13 | 1.09 | 1.46 | 897 | 226 |
| 20 ms | 1.5 MiB | 7 | 1.16 | 1.57 | 924 | 322 |
| 14 ms | 1.5 MiB | 7 | 1.19 | 1.40 | 670 | 299 |
| 14 ms | 3 MiB | 7 | 1.17 | 1.40 | 521 | 256 |
| 10 ms | 1.5 MiB | 7 | 1.22 | 1.34 | 554 | 223 |

12 ms and 1.5 MiB were kept. The queues dropped next to nothing in any of these.

**The gain in the tail did not survive a fair comparison.** In whole storms on a quiet machine, old and new alternately
on three seeds, the p99 was 1.10, 1.27 and 1.42 before and 1.23, 1.39 and 1.27 after. The full state did improve, from
1.15–1.20 to 1.09–1.12, and the median a little. The constants were chosen from single runs whose noise, about 0.1, is as large as the
differences; and with nearly the final ones the simulator itself gives only 1.21 over 64 seeds. The next step is a simulator that knows slow start.

**What is left.** The wire time counts neither headers (4.6%) nor the fragments of everybody's first append, which
take about 135 ms of each rack's link. So about 1.15x is the floor on average (reasoned).
A session with three dead slots and the frozen node must roll before it can write, so if etcd's leader is dead
too it waits for the election. At 500 Mbit that hides behind the longest stream; at 2 Gbit it made the p99 about
3.5x on a quarter of 32 simulated seeds. Only a narrower code for that one record would avoid it.
Up to 1 Gbit/s the delays are absolute, and suit queues of about 20 ms; switches with much shallower buffers would drop
before any class yields, and that has not been measured.

## Third round: a simulator that knows slow start

`lab/fleet/slow_start.h` sends what does not fit a connection's window ahead, in bursts that are real round trips. A first idea, to delay
a reply by so many of its own latencies, was dropped on paper: it would leave a link idle whose only queue is the caller's own. With the three seeds
that had been measured, the model now gives a p99 of 1.23, 1.18 and 1.30 (measured: 1.23, 1.39, 1.27), and a median of 1.35, 1.35 and 1.40 (1.32, 1.48, 1.41).

**Where the tail comes from.** In a real storm the lab's own counters showed the slowest session's rack receiving at its full rate from the first
100 ms to the last. So no order among its streams can help, and only what *else* crosses that link matters. In the six slowest of 32 simulated seeds, that was:

- working sessions' reads, at about twice their mean rate by bad luck. The yardstick allows for the mean. Nothing to be done, short of making them wait.
- everybody's first append: 10 to 13 MB for each rack.
- in the worst one (1.65x), 74 MB of a neighbour's *bulk*. It had given way on a holder's word, but then asked so seldom that the
  word's 50 ms ran out (the last step is inferred from the cure).

144 random settings of 17 constants, 24 seeds each, were fitted with a line. No constant moves the p99 by more than 0.02 when doubled: it is at its floor.
The critical class's delay trades others' worst five seconds against the median, and the median had room.

| simulated storm.toml, 48 seeds, `--quick`, 40 s | p99: mean / ninth decile / worst | p50 | full state | others' worst 5 s, ms |
|---|---|---|---|---|
| 12 ms for critical, 8 for bulk, a word that lasts 50 ms | 1.19 / 1.38 / 1.65 | 1.53 | 1.11 | 271 |
| **8 ms, 5 ms and 200 ms** | 1.16 / 1.31 / 1.37 | 1.56 | 1.11 | 254 |
| and bulk loses its floor under a queue of 16 ms (0c7cbc4) | 1.16 / 1.29 / 1.37 | 1.55 | 1.12 | 244 |
| the second row, on 144 seeds that the search had not seen | 1.16 / 1.29 / 1.52 | 1.54 | 1.10 | 252 |

The second and third rows also differ from the first by [the first write's rule](first-write.md), and by small changes that were not kept.
The third needs no common holder, and is a little better. It lost because a stream cannot tell whose queue it meets: behind another
program's traffic, or on a starved host, it would crawl for as long as that lasted (reasoned). Judging a link's speed after 1 MiB, not 8,
took the median at 5 Gbit from 1.57 to 1.52, and was left out because a stall can fool so short a look.

**Measured afterwards, the gain does not show.** On real processes and a quiet machine, `24634cb` (`--quick`, 37 s) and `b37a619` (in full) played
storm.toml in turn, under three fresh seeds. The p99 was 1.22, 1.10 and 1.27 before, and 1.07, 1.20 and 1.31 after. The full state went from 1.17, 1.14 and 1.17 to
0.95, 1.26 and 1.23, and others' worst five seconds from 3.8, 3.0 and 6.6 times to 4.5, 2.9 and 4.6. The model's 0.03 is far less than runs differ by, so three
neither confirm nor refute it. [The tables](performance-runs.md#against-the-version-before) have the rest.

**What is left after it.** In trace.toml the slowest resume takes up to 4.8x of its 0.2 s of wire time (measured, seed 831356). The simulator shows the same
on the same seeds, and why: another session on the resumer's host or rack is writing a burst, so requests queue for 25 to 45 ms on the way *out*,
while the way in is mostly idle. A window that goes by the round trip cannot tell the two apart. It was so before this round (2.3x on
average over 8 simulated seeds, against 2.1x). The one-way delay, which gained nothing in the storm, is the thing to try.
