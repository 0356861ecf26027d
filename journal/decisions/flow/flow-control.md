# Flow control: a fixed number of bytes in the queues

**Each flow keeps a fixed number of bytes waiting in the network, measured one way for each holder, and corrects its window by
each sample.** It is the third design. The first gave each class a delay that it tolerated, and suited only one kind of link. A
fixed credit under BBR was simpler than either, and made everybody queue. [The documents](../../../docs/internals/flow-control.md)
describe the result.

**The problem.** Critical bytes should precede everyone's bulk, on links that know no priorities, between processes that do not
know of each other. A sender cannot enforce that, because the queues are in the rack's uplink, which it shares. The first storm
took 1.8 times its wire time, 2.7 at the median, and other sessions' worst five seconds were 5.4 times their usual p99.

In the tables, resumes are ratios to their wire time, and "worst 5 s" is other sessions' read p99 over its usual value.

## The first design: a delay for each class (0.1.0)

Each class had a window that grew until its pieces queued for as long as the class tolerated: at first 0.75 ms for repair, 5 for
bulk and 10 for critical blocks. Against a fixed window (simulated storm.toml, mean / worst of 6 seeds; 8a4189a,
`SHARDKEEP_WINDOW_KIB`):

| | resume p99 | p50 | full state | others' worst 5 s |
|---|---|---|---|---|
| fixed 2 MiB | 1.35 / 1.79 | 1.38 | 1.60 | 10.4 / 12.9 |
| fixed 512 KiB | 1.27 / 1.39 | 1.36 | 1.47 | 4.8 / 6.7 |
| **by delay** | 1.24 / 1.38 | 1.59 | 1.20 | 2.9 / 4.3 |

A fixed window that suits the link is nearly as good, but others pay for it. These variants ran in a throw-away packet model
(means of 16 to 32 seeds, each against its own reference):

| tried | resume p99 | others' worst 5 s | verdict |
|---|---|---|---|
| Paced reads stop yielding to other people's queues, and writes get a window | 1.32 → 1.32 | 5.5 → 2.6 | kept |
| The same without the window for writes | 1.17 → 1.20 | 2.8 → 3.2 | six times the drops; an append is 7 ms quicker |
| One-way delay from the sender's time stamp, in place of the round trip | 1.21 → 1.22 | 3.2 → 3.2 | no gain for a clock in the protocol; never committed |
| The longest stream tolerates 40% more delay | 1.21 → 1.17 | same | kept; the median goes from 1.43 to 1.52 |
| The same with 200% | 1.23 → 1.16 | same | the median goes to 1.71 |
| `tcp_slow_start_after_idle = 0` on the hosts | same | 3.3 → 3.0 | too little to ask of every host |

A threshold of delay is all or nothing: a trace showed the largest stream at its floor of 5 MB/s while small ones took the rest.
So windows got a floor by backlog, and holders said when they served a critical stream. In trace.toml that word took the resume
p99 from 1.84 to 1.35, and cost the full state 1.17 to 1.32.

| simulated storm.toml, mean / worst | seeds | resume p99 | p50 | full state | others' worst 5 s |
|---|---|---|---|---|---|
| as it was | 12 | 1.25 / 1.40 | 1.63 | 1.23 / 1.36 | 2.75 |
| a floor in proportion to the backlog | 12 | 1.24 / 1.40 | 1.70 | 1.15 / 1.28 | 3.38 |
| the same, with the square of the backlog | 12 | 1.27 / 1.42 | 1.69 | 1.15 / 1.27 | 3.27 |
| the floor, and no bulk at all (to see what there is to gain) | 16 | 1.15 / 1.28 | 1.67 | | |
| the floor, and bulk gives way when a holder says that it serves a critical stream | 16 | 1.17 / 1.31 | 1.68 | 1.11 / 1.29 | 3.24 |
| the same with a window that hardly yields (30 ms, 512 KiB) | 16 | 1.22 / 1.36 | 1.41 | 1.11 / 1.28 | 4.51 |

**The simulator's optimum was wrong.** A search over 17 constants wanted 24 ms for the critical class, for a p99 of 1.18, a median
of 1.46 and a worst 5 s of 2.3. Real processes gave a median of **2.21** and 4.7, because the simulator had no slow start, and in a
storm every connection is new or idle. Measured, one run each, of which 12 ms and 1.5 MiB were kept:

| critical class's delay | first window for writes | seed | p99 | p50 | median append, ms | fourth slowest read, ms |
|---|---|---|---|---|---|---|
| 24 ms | 768 KiB | 13 | 1.19 | 1.57 | 1,176 | 361 |
| 16 ms | 768 KiB | 13 | 1.16 | 1.41 | 931 | 233 |
| 12 ms | 768 KiB | 13 | 1.09 | 1.46 | 897 | 226 |
| 20 ms | 1.5 MiB | 7 | 1.16 | 1.57 | 924 | 322 |
| 14 ms | 1.5 MiB | 7 | 1.19 | 1.40 | 670 | 299 |
| 14 ms | 3 MiB | 7 | 1.17 | 1.40 | 521 | 256 |
| 10 ms | 1.5 MiB | 7 | 1.22 | 1.34 | 554 | 223 |

With slow start in the simulator, no constant moved the p99 by more than 0.02 when doubled. It was at its floor of about 1.15,
which headers and everybody's first append set.

| simulated storm.toml, 48 seeds, `--quick`, 40 s | p99: mean / ninth decile / worst | p50 | full state | others' worst 5 s, ms |
|---|---|---|---|---|
| 12 ms for critical, 8 for bulk, a word that lasts 50 ms | 1.19 / 1.38 / 1.65 | 1.53 | 1.11 | 271 |
| **8 ms, 5 ms and 200 ms** | 1.16 / 1.31 / 1.37 | 1.56 | 1.11 | 254 |
| and bulk loses its floor under a queue of 16 ms (0c7cbc4) | 1.16 / 1.29 / 1.37 | 1.55 | 1.12 | 244 |
| the second row, on 144 seeds that the search had not seen | 1.16 / 1.29 / 1.52 | 1.54 | 1.10 | 252 |

The third row lost because a stream cannot tell whose queue it meets, and would crawl behind another program's traffic (reasoned).
Three smaller variants lost too. A larger window for paced reads at all times cost appends 20% and repair 15%. A repair floor of an
eighth of a piece took 9 to 11 times the wire time, against 5.4 with half. Judging a link's speed after 1 MiB, not 8, took the
median at 5 Gbit from 1.57 to 1.52, but a stall can fool so short a look.

**Neither round of tuning showed on real processes.** In alternating storms the p99 went from 1.10, 1.27 and 1.42 to 1.23, 1.39
and 1.27 with the floor and the word, and from 1.22, 1.10 and 1.27 (`24634cb`) to 1.07, 1.20 and 1.31 (`b37a619`) with the last
table. The constants had been chosen from runs whose noise, about 0.1, was as large as the differences.

**Wrong guesses.** We blamed reads for the first half second, which was 54 appends of 3 MB each. We expected a larger window to
protect a paced read, but it overflows the queue. And we expected TCP to stay out of the way, but appends took up to 1.8 s under
CUBIC, so 0.1.0 used Reno.

**Why it was replaced.** It had about seventy constants, fitted to 500 Mbit and queues of 20 ms, and it compared each round trip with
one least value for all holders. So distance, a queue on the way back and a wait for a core all looked like a queue. When 10 ms of
delay appeared under running clients, reads went from 10 ms to 10 s. In trace.toml a resume took up to 4.8 times its wire time
behind a neighbour's writes.

## A fixed credit, or fixed bytes in the queues

Both give each class its own connection and DSCP mark, and both ask for a block in pieces.

- **(a) A fixed credit** of 4 MiB for each flow but repair, with the kernel's BBR doing the rest. It is commit a67f54e.
- **(b) A fixed number of bytes in the queues**, then 128 KiB. This one was kept.

Measured on an idle machine with 32 cores, seed 1, one run each:

| | 0.1.0 | (a) | (b) |
|---|--:|--:|--:|
| storm-kv: resume p99 over wire time | 1.18 | 1.14 | 1.21 |
| storm-kv: others' reads in the worst 5 s | 10.1 | 9.1 | 3.0 |
| storm-shallow: resume p99 | 1.21 | 1.26 | 1.18 |
| storm-shallow: others' reads in the worst 5 s | 2.7 | 9.7 | 3.5 |
| storm-shallow: appends before the fault, p99, ms | 249 | 1,274 | 243 |

In the simulator, which has no BBR, a fixed credit of 2 MiB gave storm a resume p99 of 1.52 against 1.24, and others' reads 13
against 3.8 (means of two seeds). It won only in storm-priorities, with 1.10 against 1.20. So (a) is simpler, and is good where
switches order the classes. Everywhere else its credit becomes everybody's queue.

Larger targets for a critical stream trade the resume p99 (first figure) against the worst 5 s (second). Simulated, two seeds:

| A critical stream keeps | storm | storm-kv | storm-priorities | storm-shallow |
|---|--:|--:|--:|--:|
| 128 KiB | 1.24, 3.8 | 1.12, 2.2 | 1.20, 1.4 | 1.08, 1.5 |
| 256 KiB | 1.23, 5.8 | 1.10, 2.4 | 1.16, 1.3 | 1.07, 1.8 |
| 512 KiB | 1.15, 8.5 | 1.10, 3.6 | 1.12, 1.3 | 1.07, 2.8 |

We took 256 KiB. Halving a yielding flow's 16 KiB took storm's full state from 1.28 to 1.21, and made repair about a sixth slower.
These failed:

- **A larger share for working sessions' reads** (512 KiB) made their own worst 5 s worse, 3.7 against 2.4 (simulated storm-kv).
- **Resting repair** for as long as it had worked helped little, and made it 2.5 times as slow. With four times the rest, reads in
  power-fast went from 3.8 to 1.45, but repair did not finish.
- **Smaller bursts** did not cure appends behind a shallow buffer. The causes were a window of 3.7 MiB left over from the preload, and
  a time stamp on a message's header, which gets ahead of the queue. Their median and tail went from 143 and 241 ms to 42 and 61 with a
  restart after a pause, and to 26 and 50 with the stamp on the last byte.
- **A target in bytes alone** is a whole second of a 2 Mbit link, so the queue is bounded in time too.

## The law for the window

One client on loopback had slowed from 45 to 52 Gbit/s to 17 to 21. We suspected the choice of holders (29 to 33 with a laxer rule),
the stamp (27 to 40 on the header) and the target (no gain at 8 MiB). Traces showed other causes:

- **The single client yielded to itself.** A holder called itself contended for 128 pieces after a critical one. After its critical blocks, a client's
  bulk stream therefore ran at a window of 8 KiB, which is one piece at a time. Our earlier guesses, the stamp and the choice of holders, only changed how
  soon those 128 pieces were over. A holder now says *when* it last served a rival, and a flow ignores a time that it can explain by its
  own pieces.
- **The window oscillated.** The law smoothed the rate and the wait, and corrected the present window by them. Both lag, so on a fast link
  the window swung between 300 and 30 KiB. FAST TCP avoids that by correcting the window that *caused* a sample, and needs no smoothing.
- **A large target was hiding the oscillation.** Without it, streams fill their links with 64 KiB in place of 256.

Simulated, means of three or four seeds. Commit bcb3c5c can select the losers.

| | storm: resume p99 | storm: full state | storm: others' worst 5 s | storm-kv: resume p99 | storm-kv: others' worst 5 s |
|---|--:|--:|--:|--:|--:|
| Smoothed, 256 KiB (before) | 1.17 | 1.14 | 5.6 | 1.08 | 2.1 |
| Smoothed, 64 KiB | 1.24 | 1.29 | 2.4 | 1.17 | |
| The least of recent waits, as in LEDBAT | 1.31 | | 3.2 | 1.10 | 2.9 |
| Shares by a stream's backlog | 1.21 to 1.23 | | | | |
| **By each sample, 64 KiB** | 1.21 | 1.18 | 2.7 | 1.09 | 2.4 |

The last halves the other sessions' wait in storm, and costs its resumes 3%. Shares by backlog also raised the median to between 1.59
and 1.75. Smaller choices:

- **The allowance for jitter** is one round trip of the empty path, up to 4 ms. Without it storm-far's resumes took 1.27, and with it 1.18. Half a round trip
  without a limit gave 1.14, but a far client would then keep a long queue on every link that it shares.
- **Streams' requests carry the interactive mark.** With strict priorities they waited behind the host's own appends. That took storm-priorities from 1.18 to 1.12.
- **Half the weight for writes** took the others' worst 5 s in storm from 2.7 to 2.5, but made appends slower, so it was left out.
- Counting no more than the window as in flight, and allowing for a flow's own piece in the queue, both made things worse.

### A late thread

A late reader takes its own wait for a queue. Removing the allowance for that was a mistake: it had doubled the worst 5 s of the
simulated storm-fast, but on real processes it made no difference there (2.2 against 2.4), and storm-busy needs it. The resume p99,
measured on an idle machine:

| A flow keeps queued what arrives in | storm-busy |
|---|--:|
| nothing | 1.55, 1.66 |
| the smoothed wait of its thread, up to 4 ms | 1.26 |
| twice that, up to 4 ms | 1.25, 1.30, 1.31 |
| **twice that, up to 10 ms** | 1.16 |

Using only each holder's last sample in a turn gained nothing (1.30 against 1.25). At 25 Gbit/s, 10 ms let windows reach 17 MiB and
took power-fast's worst 5 s from 2.3 to 3.9, so the bound is now 2 MiB.

### Fast links

In storm-fast the window took 80 ms to open, where the critical blocks have 195 ms in all.

| After a round trip without a queue | Others' worst 5 s in storm, simulated |
|---|--:|
| nothing special | 2.5 |
| double the window; or quadruple it | 3.3; 4.0 |
| add 1 ms of the rate at which the last piece crossed | 3.2 |
| **add 4 ms of the flow's own rate, at most fourfold** | 2.5 |

The middle rows overshoot on slow links. With any of them a fast link was full after 20 to 30 ms. Measured, the last took a smaller
storm-fast from 1.65 and 2.12 to 1.32 on a shared Xeon, and made no clear difference on an idle EPYC (1.59 and 1.74 against 1.62).

At 25 Gbit/s a millisecond of queue is too much, because a cold read crosses several streams' queues five times. Simulated, with 600
or 1,000 nodes:

| | others' read p99 in the worst 5 s, over before | resume p99 over wire |
|---|--:|--:|
| 1 ms | 4.3 | 1.09 |
| 1 ms, and no slow start after an idle time | 4.0 | 1.09 |
| 0.5 ms | 3.1 | 1.15, with a slower etcd |
| 0.25 ms | 1.9 | 1.10 |
| **at most 512 KiB** | 2.5 | 1.07 |

Alone, that limit took the real storm-fast's full state from 1.32 to 1.62, because real hosts stall. So it went in together with the
allowance for a late thread.

### Jitter

On [25 real machines](../../runs/real-fleet.md#25-machines) a piece waited 1.9 ms on an empty path of 1.2 ms, and flows took that for their own
queue. One run without faults tried a variant in each wave of resumes. Bare TCP's median was 780 ms.

| A flow keeps queued | Median time of a stream, ms |
|---|--:|
| one round trip, as before (first and last wave) | 1,042; 1,209 |
| 2, 4 or 8 ms | 1,096; 766; 707 |
| 2, 3 or 4 times the measured jitter | 1,170; 977; 859 |
| 4 ms, with 8 pieces in a window; as before, with 4 pieces | 1,086; 1,738 |

In two short storms, the median whole state was 2.05 times bare TCP's without a rule, and 1.00 with eight times the jitter. A larger
constant would lengthen the queue on every network, so a flow measures jitter. But flows' own bursts look like jitter, most of all on
slow links. Simulated means of six seeds, or of twelve where a second figure follows:

| Others' worst 5 s | storm | storm-shallow |
|---|--:|--:|
| No rule | 2.40; 2.44 | 1.51; 1.52 |
| The first rule: all flows keep eight times the jitter queued | 2.86 | 1.93 |
| That, less the time of one piece | 3.06 | 1.87 |
| The first rule, for streams only | 2.87 | 1.91 |
| The first rule, limited by the shortest round trip that the peer ever had | 2.86 | 1.67 |
| **For streams only, less the time of one piece** | 2.48; 2.53 | 1.76; 1.63 |

The last won, though it may still cost others 4 to 7%. Taking the least wait of each round trip, in place of any allowance, raised the
worst 5 s to between 3 and 27.

### A path that becomes longer

A longer path passes for a queue for up to 3 s. With 20 ms more, reads got only about 26 MB/s for that long, and a client that wanted more built up a backlog.
**Now a flow whose reads are backing up has the paths measured anew.** These figures are simulated, for 25 clients that read 30 or 60 MB/s, whose p99 settles
at about 130 or 110 ms. The storms had three or four seeds.

| Rule | Worst second's p99, ms | In the storms |
|---|--:|---|
| None | 2,497; 3,318 | |
| Disregard the largest sudden rise of the wait | 159; 1,103 | With variants of it, reads' p99 before the fault rose by up to 16%, and storm-late's worst 5 s up to threefold |
| Measure anew when every piece has waited 4 ms for 0.1 s (`f28a526`) | 631; 1,526 | storm-late's worst 5 s rose by half or more. One holder with a fresh measurement hides the change |
| The same by the smoothed wait, if a read is waiting (`4eba9f8`) | 229; 308 | Appends' worst 5 s in storm-late doubled or tripled on two seeds |
| **That, for the way in only, and if two reads are waiting** | 248; 297 | storm, storm-late and storm-far stay within their spread |

[Real machines](../../runs/real-machines.md#a-longer-round-trip) agree.
