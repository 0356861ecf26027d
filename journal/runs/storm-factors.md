# What holds fast storms back: many storms, with settings drawn at random

**No setting of the windows, the threads or the scheduler changes storm-fast by more than a few percent. Its first 90 ms are short of processor time, most of which the kernel and the cipher take.**
Both of its bounds at once would need about 15 GB/s then, and it moves about 8. [The current figures](where-the-time-goes.md) are a separate entry.

Single runs of a storm differ by a tenth, which hid every small gain in [earlier trials](storm-trials.md). So one cluster now plays a storm every second or two, and each storm draws its own settings. A least-squares fit then gives each setting's effect from
all the storms. Three racks are dead and a node is frozen throughout, and repair is paused. The commits "Trial: a longer opening for a new process's writes" and "Trial: switches for a second series" have the switches and `trial/storms.py`.

All is measured with TLS on 32 quiet virtual cores of an EPYC without AVX-512, unless it says otherwise. No run had a violation.

## The settings

These are 88 storms in the shape of storm-fast. Unchanged, the large resumes took 301 ms, the middling ones 92, and others' reads in the first 150 ms a mean of 6.3.

| Change in % | Large | Middling | Others' reads |
|---|--:|--:|--:|
| *The standard error* | 1 | 2 | 2 |
| Pieces may wait in hosts for 8 ms, and for 16, in place of 4 | -1; -2 | -2; -4 | +8; +10 |
| No such bound while they wait for under 2 ms. Kept, for [long paths](../decisions/flow/long-paths.md) | -1 | -1 | -1 |
| That bound always allows 4 MiB, in place of 1.5 | +1 | +2 | +2 |
| A stream's first window is 256 KiB; a write's 512 | -1; 0 | +1; 0 | +3; -2 |
| Requests gather from 2 MiB in flight on | +1 | +2 | -2 |
| No holder is passed over for lagging | +2 | +2 | -1 |
| The holder that owes least is asked | -1 | +3 | +3 |
| Streams stay on the shared connection | -1 | -2 | +1 |
| Workers start after 1 ms, and more at once | 0 | +6 | +6 |
| A client has at most five workers | -2 | +2 | 0 |
| Its workers are of the batch class; at nice 5 | 0; +1 | -3; 0 | -2; -6 |
| Its loop has time slices of 0.2 ms; never counts as starved | 0; 0 | +1; +2 | +2; 0 |
| Nodes use no workers | +2 | -3 | -12 |
| A node sends 1 MiB in one job, in place of one piece | -1 | -7 | +10 |

The two clear gains cost others' reads more than they give, and nodes without workers would halve what one node can serve. 48 storms in the shape of storm-mixed showed the same for its middling resumes. They say little of its large one,
because the script ended some of those early.

In 20 more, the large one took 527 to 571 ms in nine of ten. Asking the holders that owe least, once they wait for 1 ms, changed it by 0%, and four times the reading ahead by -2%, with a standard error of 1. Both series counted six failed calls.
The script kills all earlier owners before a storm, and here that came just after the power failure had displaced six sessions (reasoned).

## The first append

A new process's window for writes cuts 2 MiB into 50 to 110 pieces, because the time that they wait for its own thread passes for a queue on the link. These are 42 more storms in the shape of storm-fast.

| Change in % | Large | Middling | The append | Others' reads |
|---|--:|--:|--:|--:|
| *The standard error* | 1 | 2 | 5 | 3 |
| The append goes at once, in whole fragments | -2 | -10 | -19 | -13 |
| Its window opens until pieces wait for 4 ms, in place of 1 | -1 | -2 | -10 | -8 |
| Without the larger pieces [below](#what-was-changed) | 0 | -1 | +4 | +2 |

**A larger series did not repeat the first row's gain for the resumes,** and [timing a write's piece from when it leaves the socket](../decisions/flow/first-append.md) gained nothing. The second row did no harm in the
simulated crowded-link, but gained nothing in storm-mixed, and was not tried behind shallow buffers.

## The trace

| A large resume of storm-fast, ms | GB/s | |
|---|--:|---|
| 0 to 23 | | The takeover |
| to 80 | 0.1 to 0.6 | Its pieces wait up to 7 ms in the nodes, which serve the six shorter streams first. Each of those moves 0.5 to 1.6 GB/s |
| to 100 | 1.0 to 1.5 | The shorter ones end |
| to 296 | 2.8 | The link is full. Bare TCP moves 2.9 |

So the whole gap to bare TCP is in the first 100 ms. Hedges for the frozen node do not show, since the takeover has already heard from the live holders. storm-mixed's large resume also starts at 100 ms, and then moves 7 GB/s with 45% of the cores idle.
Its holders' threads are nearly always busy, but more holders gain nothing, so the limit may be the machine's memory.

## What a byte costs

This is 200 ms of storm-mixed's large stream, which is about 1.3 GiB. The second column includes the working sessions.

| Processor s/GiB | The client | The nodes |
|---|--:|--:|
| The cipher | 0.28 | 0.33 |
| `recvmsg`; `sendmsg` | 0.22 | 0.46 |
| Receiving packets, with the lab's switches | 0.07 | 0.30 |
| Decoding and checksums | 0.22 | |
| The lab's check of the blocks | 0.13 | |
| All else: the loop, wake-ups and requests | 0.31 | 0.34 |

That makes 2.7, of which only the last row is ours to remove. For its two bounds, storm-fast must move 420 MiB of middling sessions and 6 GB/s of large ones between 25 and 70 ms. At this price that takes about 40 cores (computed).

## What was changed

| | Gain by itself |
|---|---|
| **Pieces grow with the rate that an opening window has shown.** They used to follow a sixteenth of the window | Requests for a stream's first 2.7 MiB from 50 to 32, and for a first append of 2 MiB from 64 to 48 (medians of 12, on a busy Xeon). The first block comes 13% sooner, with a standard error of 5. The last does not |
| **The cipher's prefetch loads only the second-level cache** | Sealing from 0.185 and 0.172 s/GiB to 0.149 and 0.159, and opening from 0.177 and 0.164 to 0.142 and 0.141 (a small program on that Xeon). Not measured on the EPYC |
| **The lab checks a fast stream's blocks on several threads** | One thread checked 9.4 GB/s, and a trace on the Xeon showed a stream at exactly that rate. This is a gain of the instrument |

The first rule for the pieces took a short wait for proof of a fast link. But the first piece of a burst never waits, and the simulated crowded-link's worst reads rose from 276 and 641 ms to 498 and 773. The kept rule counts the whole time on the
network, and gives 276 and 641 again, and 407 for a third seed's 343.

**Not built.** A new client takes about 1,900 page faults in a large resume, most of them in buffers for parity and for the cipher. Carving those from huge pages would save 1 ms for each 2 MiB (measured apart), which is about 1% of a resume's processor time.
Landing parity in the missing fragment's place would save them too, but ISA-L cannot decode in place.

## Behind a shallow uplink

**A window that noticed drops would shorten the typical read, but not the slowest 1%.** The trial gave the streams, as fixed settings, what such a window could learn. Each row is one storm of shallow-uplink, whose bound for those reads is 100 ms.

| ms | The slowest resume | Reads in the storm: half, 95%, 99% |
|---|--:|--:|
| Unchanged | 3,323 | 79, 175, 249 |
| Half of a stream's target, and no cushion | 3,540 | 51, 161, 237 |
| A quarter | 3,447 | 34, 165, 252 |
| A new process's writes begin with 32 KiB, may shrink to 16, and earn nothing for their first MiB | 3,392 | 78, 158, 227 |
| That, and half of the target | 3,383 | 49, 113, 276 |
| and reads begin with 128 KiB | 3,305 | 48, 146, 212 |

Unchanged, every read above 160 ms began in the first half second, while the resumes' first appends crossed the uplinks too. Sixteen flows with one smallest piece each have 256 KiB out, where the buffer holds 157 KB. So no target ends the drops then, and smaller
pieces would be needed (reasoned). The simulator drops nothing, and still gives 95 to 133 ms over three seeds. **The bound is missed, and nothing of this was kept.**

## Single calls

Without TLS, with 16 callers, in one short run each. "Bare" is `shardkeep-bare-calls`, which exchanges only the messages that the protocol needs.

| GiB/s; processor s/GiB | shardkeep | The peer | The bound | Bare |
|---|---|---|--:|---|
| Reads of 64 KiB | 1.27; 16.2 | Mooncake: 1.32; 16.0 | 2.64 | 3.18; 5.6 |
| Writes of 64 KiB | 0.55; 40.6 | Mooncake: 0.46; 47.4 | 0.93 | 1.07; 16.4 |
| Reads of 2 MiB | 15.5; 1.60 | Redis: 11.1; 1.38 | 22.1 | 15.2; 1.52 |

**All three are missed.** Large reads are at the bare program's rate, so no tuning reaches their bound. The small calls' bounds are at 83% and 87% of it, and we are at 40% and 51%. In a small read, 58% of the time is in the kernel, and waking and switching threads alone take 25%.
No function of ours has 1%. One whole copy on one node reads at 7.0 and 33.7 GiB/s, so the price is that of waking eight nodes.

A small read causes 0.11 pings and 0.05 hedges, and a write 0.27 pings. Sending none within 1 and 2 ms ended those for reads, and gained only 1% to 3%. A least timeout of 1 ms for all pieces also doubled the slowest call in
`Latency.ReadsOfALostBlockHoldUpNoOtherCallEvenWithoutEtcd`. So only writes have such a floor, of 0.5 ms before a probe. That spares a small resume the ping that its append's last fragment sometimes caused.
