# A resume's first append keeps its small pieces

**Timing a write's piece from when it leaves the socket cuts a first append of 2 MiB from 43 pieces to 27, and no resume ends sooner. So it is not kept.** Neither does one end sooner if the append goes at once, in whole fragments.

## The problem

A write's window takes all the time from the call to the piece's arrival for a wait on the link. In a storm, much of that is a wait for the writer's own thread. So a new process's window stops opening early.
[One series](../../runs/storm-factors.md#the-first-append) had shown the middling resumes of storm-fast ending 10% sooner with an append that goes at once, which made this the best lead that we had.

## What was built

The transport notes when a request with a payload begins to leave, unless it has waited for a full socket. It moves the reply's stamp of arrival back by that wait. Flow control then counts the wait as one in the hosts, as it does for a
node's replies. That needs no new field on the wire. The commit "Time a write's piece from when it leaves, so that a busy thread does not pass for a slow link" has it, with its tests and the simulator's part.
The commit "Trial: a series for the first append" and its parents have the switches and the programs.

## What it gains

These are 100 storms in the shape of storm-fast on one cluster, with TLS, on 32 quiet virtual cores of an EPYC (measured). Each drew one of five rows. No run had a violation or a failed call.
The large resumes took about 297 ms, the middling ones 85, the append 43, and others' reads in the first 150 ms a mean of 6.6. The last three rows each add one thing to the timing from the socket.

| Change in % | Pieces | Large | Middling | The append | Others' reads |
|---|--:|--:|--:|--:|--:|
| Unchanged | 43 | | | | |
| *The standard error, about* | | 1 | 3 | 6 | 3 |
| Timed from the socket | 27 | +1 | 0 | -2 | +2 |
| and so is every other request | 27 | +1 | +2 | -1 | +2 |
| and an opening window cuts no fragment that fits into it | 17 | 0 | +1 | +5 | +1 |
| and the append goes at once, which would flood a slow link | 10 | -1 | +3 | -15 | -2 |

**The last row is the most that any such rule could gain, and it does not repeat the earlier 10%.** We do not know why the two series differ. The append ends long before the stream does, so it can only help by the processor time
that it saves. At about 100 µs for each end of a piece, that is 7 ms, where a mean resume of this storm takes 770 (reasoned).

| Other loads | Unchanged | Timed from the socket | and whole fragments |
|---|---|---|---|
| storm-crowd, seeds 801 and 802: the p99, ms | 412, 398 | 520, 424 | |
| others' reads, p99 of the worst 5 s | 34, 28 | 37, 54 | |
| storm-mixed's shape, medians of 9 storms: large; slowest middling; slowest tiny | 531; 110; 57 | 517; 104; 66 | 530; 106; 54 |
| shallow-uplink's shape, 3 storms: the slowest resume; others' reads, 99% | 3,314; 299 | 3,263; 288 | 3,273; 375 |
| storm, seed 7101: the slowest resume; the median | 2,203; 1,042 | 2,269; 1,028 | |
| 16 writers at full speed, MB/s, twice | 5,274, 5,377 | 5,294, 5,289 | 5,475, 5,430 |

The crowd was slower in both pairs, though within its usual noise. The series of storm-mixed counted seven failed calls. Its script kills all earlier owners before a storm, and here that came as the power failure displaced some (reasoned).
In the simulator, 17 workloads with three seeds each showed no gain. storm-late had two slow appends more in its first nine seeds, and as many as before in all 29.

**Whole fragments gave steady writers 3%,** in two runs of each. That was not tried without the new timing, and others' reads behind a shallow uplink were slower with it.

## What is left of the false queue

A node takes a request's arrival from the kernel's stamp on the last bytes that it has read. If it reads late, a piece gets the stamp of a later one on its connection. Traces on a busy machine fit that: waits of up to 50 ms on an idle link.
