# Repair's bytes on a thread of the idle class (built, not adopted)

**Problem.** Repair's bytes get a fifth of the thread that serves reads, so power-fast takes 24 to 27 times its wire time. [Any larger share](margin-first.md#what-it-measured) doubles other
sessions' slowest reads. A bare program that moved the same bytes under `SCHED_IDLE` was 2.3 times as fast as repair, and cost readers nothing (measured on ten cores, three runs).

## What was built

The branch `repair-movers` has it, without tests or documents.

- A node gets a second worker pool with one thread, the *mover*. Background connections lend it their sockets and their writes, so the cipher, the copies and the checksums run there. So do decoding and encoding,
  through a second executor in the `Runtime`. The core and the arena keep their one thread, and the simulator is unchanged.
- A thread of the idle class hardly runs on a busy host, and the loop waits for it whenever a call is cancelled or a lock is contended. So an ordinary thread, the *keeper*, looks every 2 ms, and gives it the ordinary class while it has had less
  than an eighth of a core. That is the least share, and bounds such a wait to about 16 ms (reasoned).
- Leaving the idle class needs `CAP_SYS_NICE` or a limit on nice values. A node without either has no mover.

## What it measured

power-fast with TLS on 32 cores that ran nothing else. These are all the runs, one for each row. Those marked *whole* had the workload's length and read everything back, and the others were cut to 22 s. None had a violation or a failed call.
The usual p99 of reads was 6.2 to 6.4 ms.

| | Ends after, s (6) | Over its wire time (6) | Reads' p99 during repair, over the usual | In the worst 5 s (1.5) |
|---|--:|--:|--:|--:|
| No mover, whole | 9.8 | 24.3 | 1.99 | 2.78 |
| The mover, whole | 5.8 | 8.6 | 2.06 | 2.10 |
| The mover | 5.1 | 7.6 | 2.40 | 2.49 |
| and 75% of the loop's thread for the rest | 5.4 | 7.2 | 2.65 | 2.74 |
| and 45%, with four times the window | 5.1 | 7.4 | 3.01 | 3.02 |
| and a fifth, with four times the window and twice the fetches | 6.1 | 11.0 | 2.32 | 2.57 |

**The mover makes repair three times as fast, but did not spare the reads.** They were no better than with 75% of the loop's own thread, which gave 2.11 at the same speed. So our guess was wrong that reads wait mostly for the node's thread.

The first row is also worse than the 1.44 and 1.75 of an earlier build, and beyond the promise of 2. Cold votes, claims and changes of the windows came in between, and one run of each cannot tell a cause from noise. That must be settled first.

One run of power, whole and without the mover, met its bounds on repair and on others' latency during it: 4.45 times the wire time, reads 1.08 times the settled p99 and 1.22 in the worst 5 s, and appends 1.36 times the usual.

## Why it was dropped

[A trace](others-reads.md) showed that reads do not wait for the node's thread. At the same speed, they took as long with a mover as without one. The loops still used 8 cores beside the movers' 8, where without movers 16 to 20 did all of it.
The ratios above were set by two other causes, which a paused repair shows too. A mover would also need a privilege, and a second thread to keep it from starving.

Repair must move 5.5 bytes for each one that it rebuilds, and detection takes 2.5 to 3.3 s. So 6 s leaves it about 3 s, in which each node sends and receives 0.5 GB (reasoned).
