# The runs behind the benchmarks of 0.4.0

[The benchmarks](../../docs/benchmarks.md) have the figures of `6b11b9f3`, in turn with `39d4699b`. This entry says how they came about, and what they leave open.

## One lab for both versions

Each version used to be played by its own lab. Since `39d4699b`, the lab has changed in ways that move the figures: a host reaches its own node over its link,
a fast link carries its full rate, and piled-up blocks are checked by several threads. So today's lab played both, and the old load generator got today's checking.
The first version still needs its own lab.

## The machine was noisy

The hypervisor took away up to eight cores on average in a run. The noise came and went within a minute, so taking turns did not cancel it. No run was repeated or left out.

| Pair | 0.4.0 | 39d4699b | Seconds of cores taken away |
|---|--:|--:|---|
| storm, resume over wire | 3.52, 1.54, 1.28 | 2.15, 1.40, 1.19 | 521, 50, 150 against 310, 46, 12 |
| storm-crowd, p99 in ms | 919, 600, 455 | 786, 771, 812 | 149, 267, 2 against 34, 8, 8 |
| storm-pages, ms | 401, 720, 399 | 7,080, 449, 488 | 56, 55, 1 against 523, 1, 4 |

The count covers a whole run, and not the storm alone.

## What is open

- **The workload storm may have become slower.** 0.4.0 lost all three pairs, in resumes and in others' reads. In the second pair both had about the same noise, and the median resume
  took 1,417 ms against 1,093. In the third, the median was better: 1,022 against 1,097. It needs three quiet pairs.
- **idle-thousands is repaired after 49 s, against 13 to 14 s.** The new figure lasts until the votes are restored, and the old one until the last byte. These runs do not say
  when the last byte of 0.4.0 was written.
- **Others' reads missed twice the usual** in two of three runs of power-fast, both noisy, and in one of two of idle-thousands, which was quiet.
- storm-fast met twice the usual in one run of three.

## What was cut

The runs took longer than planned: idle-thousands needs two minutes, where 90 s were guessed. Its third pair was cut off. So were far-singles, displaced-dozers, shallow-uplink,
zone-comes-back, storm-standby, the other storms and the roofline.
