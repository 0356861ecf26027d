# Runs of the comparison

**On a shared Xeon, 0.1.0 resumed three or more times as fast as Redis Cluster and Mooncake Store, in a third of their memory or less. Its reads
cost about as much CPU as Redis's, or more.** [The method](../docs/testing/comparison.md) has each system's settings, and [later
figures for CPU time](cheap-bytes.md#the-result) miss both of their targets.

Commit `8497e1f` on 32 shared Xeon cores, with `tools/lab compare --seeds 294028 625514 918011`. Each figure is the worst of the seeds, between
which a system's CPU per GiB varied by up to a third.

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

The release, `92c0a66`, missed four targets on the same machine while soaks took a third of its cores. Short runs in turn with `24634cb` suggest
the machine rather than the code.

| seed | 831356 | 490280 | target | |
|---|--:|--:|--:|---|
| slowest resume, ms, and over best peer's | 131, 0.07 | 425, 0.24 | ≤ 0.5 | met |
| write CPU over Redis's | 0.62 | 0.57 | ≤ 0.5 | **missed** |
| read CPU over Redis's | 1.14 | 1.31 | ≤ 1 | **missed** |
| write GiB/s, and over Redis's | 4.0, 1.85 | 1.9, 1.09 | ≥ 2 | **missed** |
| read GiB/s, and over its primaries' | 9.6, 1.33 | 8.2, 0.83 | ≥ 1 | **missed** in 1 |
| memory per byte | 1.29 | 1.29 | ≤ 1.32 | met |
| one client's Gbit/s, on so many cores | 41, 3.0 | 46, 3.1 | ≥ 25, ≤ 4 | met |

The processor matters too. On an idle machine with 32 EPYC cores, `780058f` and `b56f218` took turns, three times each:

| | `780058f` | `b56f218` | lean Redis | |
|---|--:|--:|--:|---|
| write CPU s/GiB | 3.45 to 3.68 | 3.47 to 3.75 | 5.59 to 5.63 | **missed**: 0.62 to 0.67 of Redis's |
| read CPU s/GiB | 1.52 to 1.57 | 1.49 to 1.53 | 1.22 to 1.28 | **missed**: 1.19 to 1.22 |
| write GiB/s | 5.5 to 6.8 | 4.8 to 6.2 | 1.4 | |
| read GiB/s | 12.4 to 15.9 | 14.4 to 16.0 | 6.5 to 6.9 | |
| one client's Gbit/s | 16.9 to 17.5 | 21.6 to 22.1 | | **missed** |
| on so many cores | 2.1 | 3.1 to 3.2 | | |
