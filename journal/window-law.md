# The law for the window

The first version of [the new flow control](flow-control.md) left three problems. One client on loopback had slowed from about 50 to
about 20 Gbit/s. Other sessions' reads took five times as long in the worst 5 s of a storm. And seven constants decided how much a
flow may queue.

## What traces showed

- **The single client yielded to itself.** A holder called itself contended for 128 pieces after a critical one. After its critical blocks, a client's
  bulk stream therefore ran at a window of 8 KiB, which is one piece at a time. Our earlier guesses, the stamp and the choice of holders, only changed how
  soon those 128 pieces were over. A holder now says *when* it last served a rival, and a flow ignores a time that it can explain by its
  own pieces.
- **The window oscillated.** The law smoothed the rate and the wait, and corrected the present window by them. Both lag, so on a fast link
  the window swung between 300 and 30 KiB. FAST TCP avoids that by correcting the window that *caused* a sample, and needs no smoothing.
- **A large target was hiding the oscillation.** Without it, streams fill their links with 64 KiB in place of 256.

## The options

All figures are simulated, and are means of three or four seeds. The losers can be selected by environment variables in commit bcb3c5c.

| | storm: resume p99 | storm: full state | storm: others' worst 5 s | storm-kv: resume p99 | storm-kv: others' worst 5 s |
|---|--:|--:|--:|--:|--:|
| Smoothed, 256 KiB (before) | 1.17 | 1.14 | 5.6 | 1.08 | 2.1 |
| Smoothed, 64 KiB | 1.24 | 1.29 | 2.4 | 1.17 | |
| The least of recent waits, as in LEDBAT | 1.31 | | 3.2 | 1.10 | 2.9 |
| Shares by a stream's backlog | 1.21 to 1.23 | | | | |
| **By each sample, 64 KiB** | 1.21 | 1.18 | 2.7 | 1.09 | 2.4 |

We kept the last. It halves the other sessions' wait in storm, and costs its resumes 3%. Giving the streams with the most left to read a larger
share should have helped the slowest resume. It did not, and it raised the median to between 1.59 and 1.75. About 1.14 is the
floor in storm, because of the frames' headers and each resume's own append.

## Smaller choices

- **The allowance for jitter** is one round trip of the empty path, up to 4 ms. Without it storm-far's resumes took 1.27, and with it 1.18. Half a round trip
  without a limit gave 1.14, but a far client would then keep a long queue on every link that it shares.
- **Streams' requests carry the interactive mark.** With strict priorities they waited behind the host's own appends. That took storm-priorities from 1.18 to 1.12.
- **Half the weight for writes** took the others' worst 5 s in storm from 2.7 to 2.5, but made appends slower, so it was left out.
- Counting no more than the window as in flight, and allowing for a flow's own piece in the queue, both made things worse.

## What real processes showed

These figures are measured, with one run each on an idle machine with 32 EPYC cores, and are the resume p99 over wire time.

**Removing the allowance for a late thread was a mistake.** It had doubled the others' worst 5 s in the simulated storm-fast, but only because a simulated client
had one thread, which was its limit. On real processes it made no difference there (2.2 with it, and 2.4 without), and storm-busy needs it:

| A flow keeps queued what arrives in | storm-busy |
|---|--:|
| nothing | 1.55, 1.66 |
| the smoothed wait of its thread, up to 4 ms | 1.26 |
| twice that, up to 4 ms | 1.25, 1.30, 1.31 |
| **twice that, up to 10 ms** | 1.16 |

TCP merges the packets in a socket and keeps the last one's time stamp, so a late reader takes its own wait for a queue. We corrected that by using only
each holder's last sample in a turn. It gained nothing (1.30 against 1.25), and was dropped.

**A fast link filled slowly.** A trace of storm-fast showed 80 ms until the window was open, where the critical blocks have 195 ms in all. The hosts made a round trip take 2 to 4 ms,
and each added only 1 ms of the rate.

| After a round trip without a queue | Others' worst 5 s in storm, simulated |
|---|--:|
| nothing special | 2.5 |
| double the window; or quadruple it | 3.3; 4.0 |
| add 1 ms of the rate at which the last piece crossed | 3.2 |
| **add 4 ms of the flow's own rate, at most fourfold** | 2.5 |

The first three overshoot on slow links, probably because a token bucket lets the first pieces through at once. With any of them a fast link was full after 20 to 30 ms.
On a shared Xeon, which decides nothing, a smaller storm-fast went from 1.65 and 2.12 to 1.32 with the last. On the EPYC it made no clear difference, 1.59 and 1.74 against 1.62.

**A millisecond of queue is too much at 25 Gbit/s.** In the simulated fleet, a cold read of five round trips passed through several streams' queues, and the others' worst 5 s were 4.3
times the usual. With a stream's allowance limited to 512 KiB they were 2.5. Alone, that limit took the real storm-fast's full state from 1.32 to 1.62, because real
hosts stall. The allowance for a late thread is meant to cover that. Limiting the other flows too shrank the pieces of single reads, which costs processor time.

**The allowance for a late thread is bounded in bytes.** With a bound of 10 ms, windows at 25 Gbit/s reached 17 MiB while ten resumes competed for the cores, and others'
worst 5 s in power-fast went from 2.3 to 3.9. The bound is now 2 MiB, which is more than 10 ms of storm-busy's links.

**The window was not the limit in storm-fast after its first 100 ms.** A trace on the EPYC showed a quarter of it in use, at 20 Gbit/s. The load generator calls
`next_async`, which took two turns of the client's loop for each block, and a turn takes about half a millisecond at that rate. It now takes one.
