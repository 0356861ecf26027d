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
- **The allowance for a flow's own late thread** is gone. It doubled the others' worst 5 s in storm-fast, 4.75 against 2.66.
- **Streams' requests carry the interactive mark.** With strict priorities they waited behind the host's own appends. That took storm-priorities from 1.18 to 1.12.
- **Half the weight for writes** took the others' worst 5 s in storm from 2.7 to 2.5, but made appends slower, so it was left out.
- Counting no more than the window as in flight, and allowing for a flow's own piece in the queue, both made things worse.
