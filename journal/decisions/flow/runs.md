# A run of small blocks is one read, one write and one repair

**A stream gives each run one gather, whose fragments land in place. A batch is one request in the node, and a run is one task of repair.**
Pages of 64 KiB and more now resume about as fast as large blocks. Pages of 4 KiB still take three times as long, and storm-pages gained nothing on ten cores.

[Convoys](batches.md) had merged the messages. But 256 MiB in blocks of 256 KiB still took the client 163 ms of processor time, against 77 in large ones.
That was the copy out of the reply. Below 64 KiB, searches and allocations for each block came on top, at both ends.

All figures were measured on ten cores of a shared EPYC, whose other cores were often busy. Times moved by a factor of three between calls, so compare only within a row.

## The result

From Python, without TLS, 256 MiB. Each cell has three calls on a calm machine, and each call is a median of three.

| blocks | resumed, ms | over 2 MiB | wanted | written, ms |
|---|---|---|--:|---|
| 2 MiB | 32 to 33 | | | 90 to 94 |
| 256 KiB | 35 to 38 | 1.1 to 1.2 | 1.25 | 112 to 127 |
| 64 KiB | 36 to 39 | 1.1 to 1.2 | 1.5 | 118 to 138 |
| 16 KiB | 58 to 59 | 1.8 | 2.5 | 200 to 221 |

With TLS, `2105f300` and `0277d028` took turns on a busy machine, twice for writes and three times for reads. They also differ by others' changes to the transport.

| CPU ms of client + nodes | read, before | after | written, before | after |
|---|---|---|---|---|
| 2 MiB | 100 + 181 | 84 + 124 | 135 + 231 | **172 + 278** |
| 64 KiB | 128 + 189 | 102 + 168 | 234 + 467 | 208 + 397 |
| 16 KiB | 158 + 232 | 119 + 179 | 316 + 1,265 | 280 + 690 |
| 4 KiB | 322 + 391 | 192 + 237 | 833 + 4,161 | 601 + 2,123 |

Three calls without TLS showed no such loss for large writes: both ends went from 659 to 625 ms, from 519 to 510, and from 624 to 653.

## Each step

These are without TLS, in turn with a build from before that step.

| step | effect | |
|---|---|---|
| Runs that land in place, with joined headers in listings and lookups that remember their place. These were not timed apart | The client's CPU for 64 KiB from 231 to 103 ms, where 2 MiB took 94. A resume of 4 KiB pages from 341 to 186 ms | Kept |
| A batch is one request. This build had the cheaper listings too | The nodes' CPU for writing 16 KiB pages from 1,875 to 1,120 ms, and 4 KiB from 7,171 to 4,053 | Kept |
| Appends walk neither the table nor the pipeline | The walk and other lookups in the table were 19% of the client's thread in a profile of 65,536 appends, and grew with the square. Not timed alone | Kept |
| The last fragment is asked for first, so that a run lies in one piece of the arena | The nodes' CPU for reading 256 KiB pages from 161 to 112 ms, and 64 KiB from 168 to 133. The time did not change | Kept |
| A stream's entries are smaller, and come from a pool | 4 KiB from 112 (105 to 123) to 98 ms (97 to 116), and nothing at 16 KiB | Kept |
| Requests are inspected without protobuf's descriptors | Those were 2% of a node's profile under single calls. Not timed alone | Kept |
| A cargo's headers are serialized once (`9ac91f86`, "Serialize a cargo's headers once, beside its coding") | 650 against 676 ms | Dropped |
| Releases leave with the next mark ("Send releases along with the next mark") | Seven pairs of write-small: 57 to 71 CPU s/GiB without, and 55 to 71 with | Dropped |

Packing blocks into one record would also remove what is left for each block: its header, its entries in the arena and its place in the table. That was
reasoned and not built. A pack is freed only when its last block is overwritten, and blocks that are appended one by one would never be packed.

The first build of runs asked for the wrong length, so every run failed, and every block was read again by itself. That was up to 17 times as slow, and 300
simulated seeds passed. A fallback hides the bugs of its fast path, so the tests count Gets. An old test also found that a block lost its place in the queue when
its run handed it back.

## The storm

A shortened storm-pages took 779 ms before and 819 ms after, once each, with no violation. Ten cores also carry the lab's switches there, and were
the limit in an earlier profile. So this shows no gain, and does not show whether the bound of 450 ms is met on 32.

## Repair

Two sessions of 128 MiB in pages of 16 KiB lost three racks. Block by block, repair took 10.5 s for 64 MB and 1.8 s for 56 MB. In runs it took 1.3 s for 83 MB
and 0.8 s for 34 MB. Other load disturbed those times, so the counts say more: the nodes received 851,000 and 821,000 messages before, and 391,000 and
406,000 after. That includes writing the sessions and reading them back.

Runs at first ignored an operator's cap, and a whole small session then went in the first burst. Now a run has what the cap allows in 100 ms.

## The floor under single calls

`shardkeep-bare-calls` exchanges only the messages that the protocol needs. It ran once, just before `tools/lab compare`, on a busy machine.

| GiB/s; CPU s/GiB | read 64 KiB | write 64 KiB | write 2 MiB |
|---|---|---|---|
| shardkeep | 0.33; 15.3 | 0.07; 60.5 | 1.53; 2.89 |
| bare, with our messages | 0.95; 4.0 | 0.22; 11.9 | 2.62; 1.27 |
| bare, with votes from only a majority | | 0.34; 8.1 | 3.38; 1.09 |
| lean Redis | 1.61; 1.5 | 0.50; 6.2 | 0.83; 3.97 |
| bare, with whole copies | 8.41; 0.6 | 1.08; 3.3 | 1.89; 2.35 |

**Even the bare program loses to Redis at 64 KiB,** because a read wakes 8 nodes and a write 25. Wider fragments would not help a read, since a majority must confirm it.

**We are still four to five times above that floor.** The bare program's nodes are threads, and it makes up no bytes and keeps no history, which explains a part. About half of our time is in the
kernel. The rest is flat: the largest part in a node, storing a vote, is a tenth of its time. Votes from only a majority would save a third of a small write's floor. They were not tried again, since they
[slowed large writes](../network/cheap-bytes.md), and leave fewer nodes that know the end of the log.
