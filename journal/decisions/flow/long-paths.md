# Starting a stream on a long path

**A stream stays on its warm connections for 64 round trips, begins with up to 512 KiB from all its holders, and takes no wait of whole round trips for a queue.** A resume of 40 MiB over 36 ms then takes about what bare TCP
does, although it also takes the session over.

## The problem

In `workloads/far-singles.toml` the wire time is 699 ms, and resumes took 2.3 to 3 times as long. A trace of each piece showed four causes.

1. After 50 ms each holder got a new connection, just as the first had left TCP's slow start.
2. The first window of 32 KiB reached two holders, and took two round trips. The other connections began their slow start only then.
3. Pieces came with a wait of exactly one or two round trips, and the window shrank from 1,087 to 664 KiB while the link was three quarters idle.
4. One holder is in the reader's own zone. Its pieces waited for 2.4 ms behind each other, which ended the opening, because the tolerated wait followed each piece's own path.

## What each step gained

Measured with TLS on a busy machine, with six or nine resumes in one run each. The takeover took 190 to 250 ms of each median.

| | Median, slowest, ms | The stream alone |
|---|--:|--:|
| Before, two runs | 1,826, 2,735; 1,748, 2,724 | |
| A run lasts 64 round trips before it gets its own connection | 1,437, 1,470 | 1,108 |
| and a first window of 256 KiB, with the cures for 3 and 4 | 1,209, 1,331 | 960 |
| and 512 KiB in place of 256 | 1,146, 1,251 | 929 to 1,015 |
| and no holder is passed over for its slow start. Not kept | 1,241, 1,355 | 915 to 1,060 |
| Bare TCP with its dials, medians | 1,075 to 1,249 | |

The stream's floor is about 915 ms: 734 with headers, a round trip for the first byte, and four that slow start loses (reasoned). What is left is the takeover.

**The first rule could run away.** A unit test gave the window a real queue of one round trip. It passed for slow start, the window doubled, and so the stream stayed within its first four windows.
Now such a piece leaves the window as it is, and two windows are allowed. With that, queues on links of 3.6 to 600 MB/s fell to between 3 and 11 ms (computed).
One more run of each, on a machine with a load above 100, gave a median of 1,267 ms and a slowest of 1,586, against 1,930 and 2,712 before all these changes. Bare TCP took 1,174 and 1,681 there.
The first append came later, after 732 ms in place of 558, since it now shares a link that is full. The bound of 1,188 ms for the slowest is missed, and no quiet machine has measured it.

## All holders, and no bound for hosts that keep up

Further traces showed two more causes. Eight connections' slow start was the limit while four holders stood idle. And the bound on waits in hosts held the stream to 1.5 MiB, where the path holds 2.1. That bound is what the
flow's smoothed rate moves in a round trip and 4 ms, so it let a stream grow by only a tenth in each round trip, although no host was late.

These are 20 streams for each row, in turn on one cluster, with TLS on a busy machine. The times run from the takeover to the last block.

| ms | Median | 90% | Slowest | |
|---|--:|--:|--:|---|
| Before | 941 | 973 | 1,092 | |
| The holder that owes least is asked | 908 | 939 | 982 | Kept, on paths of 10 ms and more |
| and no bound while pieces wait under 2 ms in hosts | 898 | 908 | 960 | Kept. By itself, in 12 streams of another run, from 970 to 946 |
| and slow start is reckoned for each holder, whose waits then make it no laggard, with a first window of 768 KiB | 892 | 921 | 942 | Dropped: no clear gain for more state |
| The same with 512 KiB, and such pieces enlarge the window | 882 | 915 | over 1,400 | Dropped |

The simulator agrees: the slowest resume of far-singles went from 1,235 to 1,272 ms to 1,205 to 1,220 with the first change (three seeds). The reckoning by itself made that worse, at 1,308 to 1,324. Both kept changes took the
simulated storm-far from 1.14 and 1.19 times the wire time to 1.14 and 1.07, and others' worst reads from 267 and 295 ms to 263 and 337. The commit "Trial: a reckoning of TCP's slow start for each holder" has all of them.

**What is left is the takeover.** It takes five round trips if one of the seeds that the client dials is in its own zone, and up to eight otherwise. With eight, even a stream at its floor ends at about the bound.
So the bound is not shown to be met: in the series above, the slowest of four resumes took 1,146 to 1,204 ms, against 1,193 to 1,307 before. far-singles itself ran only under a load of 140 and more, and took 1,477 to 3,158.

## Options that were not built

- **The stream keeps the warm connection, and votes move to a new one.** A working session's reads would then pay the slow start, and both sockets would change their marks.
- **A wait counts only if the last eight pieces had it.** An earlier trial gained a tenth with that. But in the trace, ten pieces in a row waited for the same slow start.
- **The same discount on shorter paths.** Below 10 ms, streams' own queues are as long as a round trip, so it would hide them in a storm.

The run measures its round trip itself, as the shortest time from a first open call to the next end of one. A busy holder makes that longer, and so keeps a stream on the shared connection for longer.
