# Where a storm's slowest resume loses its time

**On slow links the law was nearly right, and the time went in stalls and slow starts, which are removed. On fast links the first 0.1 s is short of
cores, and no window changes that.** [The comparison with 0.2.0](storm-runs.md) has the outcome.

A throw-away build logged each piece with its window and its waits on the link, in its holder and in the reader's socket. "Measured" is one shortened run
with TLS and seed 1, on 32 virtual cores without AVX-512. Between the first and second series, the cipher and the workers got faster too. A pair such as
"1.15, 48" is the resumes' p99 over wire time, and others' read p99 in the worst 5 s, in ms.

## The floor

`bench/roofline/link.py` runs the bare program on the lab's links, with a storm's sizes. It has no failure, handshake, append or working session.

| Measured, one connection to each holder | Slowest reader over its wire time | The workload's bound |
|---|--:|--:|
| storm-fast | 1.23, 1.24, 1.25 | 1.2 |
| storm-kv | 1.22, 1.23 | 1.12 |
| storm-shallow | 1.34, 1.37 | 1.2 |

So on that machine bare TCP misses storm-fast's bound even without the 20 to 30 ms of a takeover. The other two are no true floors, because the bare
program cannot choose its holders.

In the simulator, targets seven times as large gained only 0.02 to 0.04 in storm, storm-kv, storm-shallow and storm-busy, and 0.10 in storm-far. They doubled or
tripled others' reads in the first four. In storm-far the slowest resume's link was 88% full, a third of that with reads, appends and its own first pieces.

## What the traces showed

| Cause | What we did | Before | After |
|---|---|--:|--:|
| A read's burst shrank a window to 5 KiB while its rows had pieces of 180 KiB. The stream then paused 0.1 s after each, up to three times in a row | A pause is at most twice the piece's wait, and no window shrinks below its target | storm-kv took 1.35 and 1.33 in two variants that met this, and 1.15 without | A unit test |
| One piece that waited 1 ms ended the opening | Each piece opens the window by what it shows, and it takes several to end that | storm 1.18, storm-kv 1.07, storm-shallow 1.11 (simulated, three seeds) | 1.16, 1.06, 1.09, with the first and third rows |
| The cushion for a late thread doubled the queue even on idle hosts | Short absences do not count | storm-shallow 1.20, 99 (measured) | 1.16, 76, in a run whose writes earned their target more slowly |
| On a long path, a first piece of 16 KiB exceeds TCP's first window. It took one more round trip, which passed for a queue, and the stream stayed at 1 MB/s for 0.25 s | While opening, a wait of one round trip does not count | storm-far 1.19 and 1.37 (ten cores) | 1.16, and 14 MB/s in the first 0.16 s (measured) |
| A piece of 256 KiB takes 0.3 ms to leave its holder, which is the whole target at 25 Gbit/s. The cushion had hidden that, so the third row made it worse | The target adds that time | 2.1 to 2.5 of 3.0 GB/s (measured) | A unit test |
| With 5 ms between zones, the queue that the window aims for used up the 4 ms allowed in hosts | The link's queue no longer counts there | Random storm 211 was held to 16 pieces, and took 1.91 (measured) | Not measured |
| A holder that was late by 2 ms lost a hedge and was avoided for 16 times as long, so healthy restores decoded | Nothing within 8 ms is hedged or remembered, and a lag costs at most 8 MiB of decoding | 25 to 46 hedges in 574 MiB (ten cores) | 3 to 7. The share of decoded rows was not measured again |

Finding the dead and frozen holders showed in no trace. The takeover has already heard from the live ones.

## What lost

The commit "Try a cap for each holder, a remembered rate and short time slices", on the branch flow-trials, has the first six behind switches.

| Tried | Outcome |
|---|---|
| No holder may have more than a quarter of the window | Within 0.02 either way (simulated) |
| Growing back towards the best recent rate | 0.01 to 0.02 (simulated) |
| Shrinking a quarter as fast | storm-far from 1.38 to 1.30, but storm-busy from 1.25, 136 to 1.29, 174 (simulated) |
| Starting workers when the reader's thread waits for a core | storm-fast 1.66 against 1.57 (measured) |
| Time slices of 0.1 ms for the client | No gain in power-fast or storm-busy (measured) |
| 25 ms of waiting in hosts, in place of 4 | storm-fast 1.57 either way (measured) |
| Half the targets | 1.23 against 1.16 over 18 random storms (simulated) |
| A limit of 16 ms on a crowd's queue, in place of 8 | crowded-link from 1.26, 242 to 1.20, 288, and no gain in random storms (simulated) |
| Writes earn their target eight times as slowly | In storm, others' reads from 184 to 149 ms, but their appends from 339 to 427 (simulated) |

**Wrong guesses.** We expected a holder that blocks the window, and then a slow ramp. But in storm-fast the window is open after about 20 ms. For the next 80, six small resumes
and two large ones share a machine that moves about 7 GB/s in all, and the small ones go first. Putting them last would improve the p99, and double the median (reasoned).

Ten cores misled us too. Random storms 207 and 204 took 2 to 3 times the wire time there, and 1.26 and 1.38 on 32.

## What is left

- On busy hosts with fast links, the client's share of the cores is the limit.
- With 14 racks, three dead ones and a frozen node force a roll before the first append, which can then take longer than the reading.
- Small reads wait behind the streams' queue of 1 to 8 ms, which is several times their usual latency.
