# Flow control on any network

0.1.0's [windows](windows.md) had about seventy constants fitted to links of 500 Mbit with queues of 20 ms. They compared each
piece's round trip with one least round trip for all holders, which never rose. So distance, a queue on the way back and a wait for
a core all looked like a queue, and when 10 ms of delay appeared under running clients, reads went from 10 ms to 10 s.

The design that replaces them is described in [the documents](../docs/internals/flow-control.md).

## Two designs

Both give each class its own connection and DSCP mark, and both ask for a block in pieces.

- **(a) A fixed credit.** Each flow but repair may have 4 MiB in flight, and the kernel's BBR does the rest. It is
  commit a67f54e, which the next commit removes. It still sends a request for each piece, so it shows how such a design
  shares a network, and not what one request for many blocks would save in CPU.
- **(b) A fixed number of bytes in the queues**, measured one way for each holder. This one was kept.

These are real processes on an idle machine with 32 cores, seed 1, one run each, with the fault moved to 6 s. Here (b) kept
128 KiB queued, and writes were not yet cut into pieces. 0.1.0's runs are of the full length.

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

## How much to keep queued

The table is simulated. Each cell is the resume p99 over wire time, and others' reads in the worst 5 s, as means of two seeds.
Working sessions' reads kept 256 KiB queued throughout.

| A critical stream keeps | storm | storm-kv | storm-priorities | storm-shallow |
|---|--:|--:|--:|--:|
| 128 KiB | 1.24, 3.8 | 1.12, 2.2 | 1.20, 1.4 | 1.08, 1.5 |
| 256 KiB | 1.23, 5.8 | 1.10, 2.4 | 1.16, 1.3 | 1.07, 1.8 |
| 512 KiB | 1.15, 8.5 | 1.10, 3.6 | 1.12, 1.3 | 1.07, 2.8 |

No value meets every bound, because what a resume gains the others lose. We took 256 KiB for all reads. A yielding flow went
from 16 to 8 KiB, which took storm's full state from 1.28 to 1.21 and made repair about a sixth slower.

On 25 real machines, 128 KiB was far too little: a whole state took 2.3 times as long as with bare TCP, on machines that were mostly idle.
Their network has a round trip of 2 ms and a jitter of as much, which a flow takes for its own queue. With 512 KiB it was 1.72,
and with 1 MiB 1.25, one run each. Hence the allowance for jitter, which is in round trips so that a quiet network pays little
for it. In the simulator a rule of this kind moved storm-kv's worst 5 s from 2.1 to 2.6. A filter that takes the least of a few
samples might need no allowance, but did worse when it was tried. Streams now [measure the jitter](real-racks.md).

## What failed, and wrong guesses

- **Giving working sessions' reads a larger share** (512 KiB) made their own worst 5 s worse in the simulator, 3.7 against 2.4
  in storm-kv.
- **Resting repair** for as long as it had worked helped little in a storm, and made repair 2.5 times as slow. With four times
  as much rest, reads in power-fast went from 3.8 to 1.45, but repair did not finish. Slow repair risks data, so it was left out.
- **Appends behind a shallow buffer** took 240 ms at the tail, which is TCP's timer. We guessed that whole fragments were too large a
  burst, and cut writes into pieces. That changed nothing, and neither did a target of 32 KiB. A trace showed a window of 3.7 MiB, left
  over from the preload, when the links had no limit yet. A window now restarts after a pause.
- **The stamp was on the wrong byte.** The same trace showed waits of 1 ms for pieces that took 11 ms. The real transport stamped a message's
  header, which gets ahead of the queue, while the simulator stamped its end. In a small cluster with that buffer, appends'
  median and tail went from 143 and 241 ms to 42 and 61 with the restart, and to 26 and 50 with the stamp on the last byte.
- **256 KiB is a whole second of a 2 Mbit link**, which a scenario with such a link caught. The queue is now bounded in time too.

## What was still wrong

- When 10 ms of delay appeared under running clients on real machines, reads took 570 ms at the median for 2.5 s, and were
  back at a new client's 35 ms within 6 s. The longer path passes for a queue until the least delay has been forgotten.
- **One client on loopback has become slower.** It read 2 GiB at 45 to 52 Gbit/s before the last changes above, and reads at 17 to 21 after
  them, with its cores far from full (idle machine, bare TCP 93 to 98). Two of the changes contribute. Passing over a holder only after
  the mean round trip plus four deviations, and not after the mean, gave 29 to 33. Stamping replies' headers again gave 27 to 40. A
  target of 8 MiB gave nothing, so the window's size is not the cause. Each figure is from one or two runs, and no combination
  restored the rate, so the rest is not traced. Neither change was undone, because the storms were measured with both.
- Seven constants decide how much a flow may queue, which is more than we wanted.

The last two led to [a simpler law for the window](window-law.md). [The benchmarks](../docs/benchmarks.md) have the result on all workloads.
