# Priorities over first-in first-out links: a window for each class

**Problem.** The yardstick gives critical bytes precedence over everyone's bulk, on links that know no
priorities, between processes that do not know of each other. Meanwhile working sessions must keep reading,
and repair must not be noticed. A sender cannot enforce that: the queues are in the rack's uplink, which it
shares. The first storm took 1.8x of wire time, 2.7x at the median, and other sessions' worst five seconds
were 5.4x their usual p99.

**The design.** All bytes are pulled. Each class has a window that grows until its pieces queue for as long
as that class tolerates (`stripe/window.h`): repair 0.75 ms, bulk 5 ms, critical 10 ms, paced reads without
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

**What is left.** The three bounds pull against each other through one figure, the critical class's delay:
at 8.5 ms others' worst five seconds are near 3x and the median resume 1.7x; at 11 ms, 3.3x and 1.56x. 10 ms
favours the resume. A paced read in the storm's first second needs about six round trips of 25 to 40 ms.
The delays are absolute, and suit queues of about 20 ms; switches with much shallower buffers would drop
before any class yields, and that has not been measured.
