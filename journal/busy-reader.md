# A reader that is limited by its cores

One cold client on four cores should read at 0.8 of bare TCP's rate over loopback, and a read should cost at most 0.8 of Redis's
processor time. With [the new law for the window](window-law.md) it reached 0.56, and cost more than Redis.

## What profiles and counters showed

- **A healthy stream decoded a sixth to a quarter of its pieces.** A holder was passed over if it had a piece for longer than the mean
  round trip. But most of that time the piece lay in the reader's own socket.
- **The reader saw a queue of 1 ms on loopback.** TCP had tuned the receive buffers to less than the window, so the rest waited at the
  senders. On loopback the reader's acknowledgements then ran the senders' TCP on the reader's cores.
- **The client's own thread was full while its workers were idle for a fifth of the time.** It made 0.7 system calls for each piece to send
  requests, and each woke a node. On a virtual machine that wake-up alone was 27% of the thread's time.
- **A single block took 16 pieces and not 8.** A window grew only while it was full, so it stopped at one block, and a piece is a sixteenth of it.

## The options

These are from an idle virtual machine with 32 AMD Zen 3 cores, which have no GFNI. The client reads 4 GiB with `shardkeep-resumebench`, and
each figure is the median of three runs in Gbit/s, with the range. Bare TCP reached 82 to 94. The variants were switches in a build
that was not committed.

| | healthy | two racks dead | |
|---|--:|--:|---|
| Before | 52 (43 to 53) | | on 3.8 cores |
| A holder lags only beyond the reader's own wait | 48 (39 to 56) | 39 (38 to 47) | Kept: 3.2 cores, and 2% decoded |
| and receive buffers of 3 MiB | 54 (49 to 60) | | The window grows until they overflow again |
| and buffers of 8 MiB | 65 (64 to 73) | 52 (52 to 53) | The window grows to 55 MiB |
| or buffers of 3 MiB, with at most 8 MiB unread | 64 (62 to 66) | 48 (47 to 52) | The window is 13 MiB. Both were kept |
| A second call: buffers of 8 MiB, and that bound | 61 (55 to 62) | | |
| and requests in bursts of 4 MiB, with 16 MiB unread | 67 (53 to 75) | | Kept as a delay, which cannot stall |
| or workers that spin for 50 µs | 63 (61 to 69) | | Dropped: 3.6 cores in place of 3.2 |
| or a fourth worker, and no jobs for the client's thread | 51 (48 to 59) | | Dropped |

The gain from the bursts is within the spread. They were kept because they cut the system calls for requests from 0.7 to 0.25 for each piece.
That row also left short queues of jobs to the workers, which made no difference by itself.

Never passing over a holder was as good on loopback, but took the simulated `storm-kv` from 1.07, 1.14 and 1.10 times the wire time to 1.08, 1.14
and 1.18. With the rule that was kept, that storm is unchanged. Counting the reader's own wait as a queue did well in the simulator, and was
rejected by reasoning: a process that always waits for a core would starve. A test holds that case.

The buffers are enlarged through `SO_RCVLOWAT`. `SO_RCVBUF` gave the same gain here, but most systems limit it to 208 KiB, and it turns the
kernel's own tuning off. [An earlier trial](worker-threads.md) had found nothing in larger buffers, because the window still outgrew them.

## Processor time

`tools/lab compare --tests read write`, for 3 s each, on the same machine, in CPU s/GiB:

| | read | write | |
|---|--:|--:|---|
| Before | 1.68, 1.82 | 4.35 | |
| A window may grow when half of it is used | 1.66, 1.70 | 4.00 | Kept |
| and huge pages under the arena | 1.76, 1.76 | 4.17 | Dropped for [the third time](cheap-bytes.md), although a profile on Zen 5 had promised 9% |
| and one wake-up for a payload, by `SO_RCVLOWAT` | 1.71, 1.70 | 4.00 | Dropped |
| No worker threads (a second call) | 1.59 | 3.72 | Not kept: one fast stream needs them |

A profile of reads on Zen 5 has no large item left to remove. The kernel's one copy, our checksum and the benchmark's comparison are 23% of the
time. Waking threads is 19%, since a read wakes eight nodes where Redis wakes one. `sendfile` and the TCP under it are 25%, and our own code about 18%, with
no function above 1%.

## The result

Commits 1b830e7 and 182940c took turns, three times each, on the Zen 3 machine. They also differ by later changes to the window's law and to writes.

    bench/resume/run.py
    tools/lab compare --seeds 1 --systems shardkeep --tests read --set read:duration=3s    # and redis-lean; and write

| | 1b830e7 | 182940c | target | |
|---|--:|--:|--:|---|
| Healthy, as a share of bare TCP's 93 to 117 Gbit/s | 0.52, 0.55, 0.51 | 0.73, 0.69, 0.75 | 0.8 | **missed** |
| Two racks dead | 0.55, 0.45, 0.51 | 0.51, 0.87, 0.64 | 0.8 | **missed** |
| Takeover, ms | 9.2, 8.4, 8.4 | 7.4, 8.2, 7.5 | 10 | met |
| Writing, Gbit/s | 34, 36, 31 | 37, 32, 35 | 30 | met |
| CPU for a byte read, over lean Redis's | | 1.47, 1.36, 1.31 | 0.8 | **missed** |
| CPU for a byte written, likewise | | 0.58, 0.59, 0.68 | 0.5 | **missed** |

The script kills two random racks of twenty, which may hold no data fragment of the session. That probably explains the 0.87. In a profile of a
read that did decode, the workers spent 52% of their time in the kernel's copy, 20% in decoding and 8% in checksums.

In the comparison shardkeep moves about twice as many bytes a second as Redis when reading, and over four times as many when writing, so its CPU time
is measured on a fuller machine. Redis with 80 servers read at 1.81 s/GiB in one earlier run, which is about what shardkeep takes.
