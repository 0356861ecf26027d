# Runs of the comparison

shardkeep, Redis Cluster and Mooncake Store, measured up to 0.1.0. [The method](../docs/testing/comparison.md) has each system's settings.
[Later figures for CPU time](busy-reader.md#the-result) miss both of their targets.

## Three seeds on a shared machine

Commit `8497e1f` on a virtual machine with 32 Xeon cores, under three fresh seeds, a system at a time:

    tools/lab compare --seeds 294028 --systems shardkeep      # or: redis redis-lean; mooncake. And 625514, 918011

Builds and tests ran beside it at a lower priority, and the host was shared: a system's CPU per GiB varied by up to a third between
seeds. No run was repeated or left out. Each figure is the worst of the seeds.

| | slowest resume, ms | its reads alone, ms | write GiB/s | write CPU s/GiB | read GiB/s | read CPU s/GiB | memory per byte |
|---|--:|--:|--:|--:|--:|--:|--:|
| shardkeep | 260 | 156 | 6.13 | 3.03 | 16.25 | 1.13 | 1.29 |
| Redis, reading primaries | 2,011 | 1,907 | 1.87 | 8.13 | 9.47 | 1.20 | 5.07 |
| Redis, reading replicas | 1,867 | 349 |  |  | 8.90 | 1.26 | 5.07 |
| Redis, lean, reading primaries | 2,675 | 2,539 | 1.07 | 6.36 | 4.88 | 1.26 | 5.02 |
| Mooncake Store | 4,138 | 3,165 | 1.54 | 12.35 | 5.61 | 3.72 | 4.00 |

Seed by seed, each target is held against whichever peer or layout of Redis is best at that figure:

| seed | 294028 | 625514 | 918011 | target | |
|---|--:|--:|--:|--:|---|
| slowest resume over best peer's | 0.25 | 0.06 | 0.32 | ≤ 0.5 | met |
| write CPU over Redis's | 0.49 | 0.48 | 0.46 | ≤ 0.5 | met |
| read CPU over Redis's | 1.03 | 1.10 | 0.87 | ≤ 1 | **missed** in 2 |
| write rate over Redis's | 3.43 | 3.09 | 3.27 | ≥ 2 | met |
| read rate over its primaries' | 1.39 | 1.48 | 1.72 | ≥ 1 | met |
| memory per byte | 1.29 | 1.29 | 1.29 | ≤ 1.32 | met |
| one client's Gbit/s | 35.03 | 36.55 | 31.01 | ≥ 25 | met |
| one client's cores | 3.27 | 3.20 | 3.01 | ≤ 4 | met |
| idle node, % of a core | 0.50 | 0.40 | 0.60 | ≤ 1 | met |

So reads cost about what Redis's do, and not reliably less. (Given all three seeds at once, the tool compares each system's worst,
and finds 0.94.) All systems run flat out, so shardkeep's CPU is measured with about 18 cores busy, and the lean
cluster's with 7.

## The release, on a busy machine, misses four

`92c0a66` on the same Xeon, while two soaks took about a third of its cores at a higher priority. A third seed was stopped after its resumes (573 ms).

| seed | 831356 | 490280 | target | |
|---|--:|--:|--:|---|
| slowest resume, ms, and over best peer's | 131, 0.07 | 425, 0.24 | ≤ 0.5 | met |
| write CPU over Redis's | 0.62 | 0.57 | ≤ 0.5 | **missed** |
| read CPU over Redis's | 1.14 | 1.31 | ≤ 1 | **missed** |
| write GiB/s, and over Redis's | 4.0, 1.85 | 1.9, 1.09 | ≥ 2 | **missed** |
| read GiB/s, and over its primaries' | 9.6, 1.33 | 8.2, 0.83 | ≥ 1 | **missed** in 1 |
| memory per byte | 1.29 | 1.29 | ≤ 1.32 | met |
| one client's Gbit/s, on so many cores | 41, 3.0 | 46, 3.1 | ≥ 25, ≤ 4 | met |

Short runs of `24634cb` and `92c0a66` in turn, just afterwards, suggest the machine rather than the code: 6.5 and 3.6 GB/s of writes against 3.9 and 4.8,
and 9.0 GB/s of reads against 13.6. The generator now also takes a checksum of each write, which counts as shardkeep's CPU.

## On another processor, three targets are missed

On an otherwise idle machine with 32 AMD EPYC cores, `780058f` and `b56f218` took turns, three times each:

    tools/lab compare --seeds 1 --systems shardkeep redis-lean --tests write read stream \
      --set write:duration=6s --set read:duration=6s

| | `780058f` | `b56f218` | lean Redis | |
|---|--:|--:|--:|---|
| write CPU s/GiB | 3.45 to 3.68 | 3.47 to 3.75 | 5.59 to 5.63 | **missed**: 0.62 to 0.67 of Redis's |
| read CPU s/GiB | 1.52 to 1.57 | 1.49 to 1.53 | 1.22 to 1.28 | **missed**: 1.19 to 1.22 |
| write GiB/s | 5.5 to 6.8 | 4.8 to 6.2 | 1.4 | |
| read GiB/s | 12.4 to 15.9 | 14.4 to 16.0 | 6.5 to 6.9 | |
| one client's Gbit/s | 16.9 to 17.5 | 21.6 to 22.1 | | **missed** |
| on so many cores | 2.1 | 3.1 to 3.2 | | |

Only the stream clearly gained from [the work between those commits](cheap-bytes.md). That the CPU ratios are better
in the first tables is mostly the machine's doing.
