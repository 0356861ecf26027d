# Making bytes cheap: fewer messages, and the same pages

Unless they say otherwise, the figures here and in [zero-copy.md](zero-copy.md) and [io-threads.md](io-threads.md)
are from an idle virtual machine with 32 AMD EPYC cores, in three alternating rounds of

    tools/lab compare --systems shardkeep --tests write read --set write:duration=3s --set read:duration=3s

## The problem

`perf` on write-cost and read-cost (on a busy Xeon) put 55 to 60% of the time in the kernel. Copying and
zeroing pages for packets was 19% of writes and 29% of reads, waking threads 9 to 11%, and checksums and coding
12% and 9%. Counting messages showed why there were so many wake-ups: a read was 8 Gets and 14 marks, each
of which was written to the arena again, and an overwrite was 10 Puts, 14 marks and 14 releases.

## What was tried

| CPU s/GiB | write | read |
|---|---|---|
| before | 3.62 to 3.69 | 2.30 to 2.35 |
| reads confirm with 8 slots; releases go in batches | 3.44 to 3.58 | 2.13 to 2.21 |
| and huge pages under the arena | 3.41 to 3.58 | 2.17 to 2.20 |

- **Kept: a bare majority confirms a read.** They are the lowest slots in good standing, which serve the
  read anyway. The others are asked after 4 ms, or as soon as one fails. A new mark still goes to all.
  A slot no longer stores a vote that has not changed; that is in both rows, so its gain is unknown.
- **Kept: releases wait up to 25 ms**, or for 8 records, if one has only just been sent. A paced session
  sees no change. Flat out, memory rose from 1.30 to 1.34 bytes per byte, against a bound of 1.45.
- **Dropped: huge pages** by `MADV_COLLAPSE` (commit ae660e2). I expected fewer TLB misses to show. They
  did not, and with sendfile the gain was 2% (1.48 to 1.53 against 1.53 to 1.55), for 30 lines of mapping tricks.

I had guessed that messages were a quarter of the cost. A third fewer saved 5 to 7%: the bytes themselves
are what is dear.

## A second round, on a Xeon

That machine's host was busy, and the same build gave 2.7 and 3.6 s/GiB a quarter of an hour apart. So variants
ran *side by side*, four labs at once, in three rounds; of two lists of figures, compare the first with the first.

    tools/lab run workloads/write-cost.toml --quick --seed 1 --set duration=6s \
      --set cluster.node_memory=192MiB --set group.0.sessions=4          # or read-cost.toml

`perf record -g` of the full workloads, by system call:

| share of the CPU | write | read |
|---|--:|--:|
| sending (of which copying and zeroing pages) | 30% (10%) | 24% (none) |
| receiving (of which copying) | 18% (13%) | 31% (24%) |
| checksums and coding | 14% | 3% |
| `epoll_wait`, most of it the switch of threads | 6% | 6% |
| the benchmark's own filling or comparing | 4% | 11% |
| the rest: mostly our code, protobuf and `malloc`, with no hot spot | 28% | 25% |

| tried | CPU s/GiB without | with | |
|---|---|---|---|
| encode and checksum in one pass | 3.58, 3.82, 3.57 | 3.16, 3.50, 3.46 | kept |
| new marks to a bare majority, and to all every 50 ms | 3.16, 3.50, 3.46 | 3.15, 3.52, 3.33 | dropped: 13 to 17% fewer writes a second |
| releases wait 100 ms, not 25 (one round) | 3.18 | 3.17 | dropped: more memory, for nothing |
| no window for writes (one round) | 3.18 | 3.11 | the window stays |
| huge pages under the arena, again (reads) | 1.33, 1.57, 1.41 | 1.29, 1.48, 1.34 | dropped again: 3 to 6% |

- **One pass.** A write used to go over the block three times: for its checksum, for parity, and for the fragments'
  checksums. Now 16 KiB of every fragment is encoded and summed while it is in the cache, and the block's checksum is
  combined from the fragments'. The bytes on the wire and in the arena are the same. The simulated storm did not notice:
  resume p99 went from 1.16, 1.38 and 1.09 times the wire time to 1.17, 1.38 and 1.07 (seeds 1 to 3).
  **On an idle EPYC it showed no gain**: 3.45 to 3.68 s/GiB before and 3.47 to 3.75 after.
- **Marks to a majority** cut a write from 30 messages to 26. I expected 10%. But small messages share wake-ups, and
  waiting for a given 8 is slower than waiting for any 8 of 14.
- **The window for writes was suspected** of a run in which writes fell from 6.5 to 4.4 GiB/s and the slowest resume rose
  from 130 to 276 ms. It was not that: one build with it gave 6.5 GiB/s, the next 4.9 with less CPU a byte, and the slowest
  resume was 163 and 177 ms with it, 173 and 306 without.

## Haste that cost a quarter

Hedging after 3 ms on a fast link, tuned in the simulator, raised real reads from 1.15 to 1.43 s/GiB. The simulator's
nodes never wait for a core. Real ones do, lost to the hedge and went on probation, for four times as long each time,
so readers decoded from parity for seconds. Now a hedge that wins within 15 ms is no evidence against the holder: 1.14.
The hedge itself still leaves after 3 ms.

## What is left

[docs/testing/comparison.md](../docs/testing/comparison.md) has the ratios to Redis, which depend on the processor; on the EPYC both aims are missed,
and on the Xeon that for reads under two seeds of three.
Not tried: a coder that uses GFNI (Debian's ISA-L 2.30 has none; coding is 4% of a write), and a read's mark inside its Gets.
The largest known saving, 11% of a write, is [refused for safety](zero-copy.md).
