# Making bytes cheap: fewer messages, and the same pages

The figures here and in [zero-copy.md](zero-copy.md) and [io-threads.md](io-threads.md) are from an idle
virtual machine with 32 AMD EPYC cores, in three alternating rounds of

    tools/peers --systems shardkeep --tests write read --set write:duration=3s --set read:duration=3s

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

## What is left

Writes cost 0.67 and reads 1.22 of what the leanest Redis spends ([docs/peers.md](../docs/peers.md)), and the
aims were 0.5 and 1. Not tried: deriving the block's checksum from its fragments' (one pass of three), a
coder that uses GFNI (Debian's ISA-L 2.30 has none), and sending a new mark to a majority only.
