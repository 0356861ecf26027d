# Runs of the comparison

**On a shared Xeon, 0.1.0 resumed three or more times as fast as Redis Cluster and Mooncake Store, in a third of their memory or less. Its reads
cost about as much CPU as Redis's, or more.** [The method](../../docs/testing/comparison.md) has each system's settings, and [later
figures for CPU time](../decisions/network/cheap-bytes.md#the-result) miss both of their targets.

Commit `8497e1f` on 32 shared Xeon cores, with `tools/lab compare --seeds 294028 625514 918011`. Each figure is the worst of the seeds, between
which a system's CPU per GiB varied by up to a third.

| | slowest resume, ms | its reads alone, ms | write GiB/s | write CPU s/GiB | read GiB/s | read CPU s/GiB | memory per byte |
|---|--:|--:|--:|--:|--:|--:|--:|
| shardkeep | 260 | 156 | 6.13 | 3.03 | 16.25 | 1.13 | 1.29 |
| Redis, reading primaries | 2,011 | 1,907 | 1.87 | 8.13 | 9.47 | 1.20 | 5.07 |
| Redis, reading replicas | 1,867 | 349 |  |  | 8.90 | 1.26 | 5.07 |
| Redis, lean, reading primaries | 2,675 | 2,539 | 1.07 | 6.36 | 4.88 | 1.26 | 5.02 |
| Mooncake Store | 4,138 | 3,165 | 1.54 | 12.35 | 5.61 | 3.72 | 4.00 |

Seed by seed against the best peer, the slowest resume took 0.25, 0.06 and 0.32 as long (target 0.5). Writes took 0.46 to 0.49 of Redis's
CPU (0.5), and reads 1.03, 1.10 and 0.87 (**missed**: 1). The release, `92c0a66`, missed four targets while soaks took a third of the cores:
its writes took 0.57 to 0.62 of Redis's CPU at 1.09 to 1.85 times the rate, and its reads 1.14 to 1.31 at 0.83 to 1.33 times. Short runs
in turn with `24634cb` suggest the machine rather than the code.

The processor matters too. On an idle machine with 32 EPYC cores, `780058f` and `b56f218` took turns, three times each:

| | `780058f` | `b56f218` | lean Redis | |
|---|--:|--:|--:|---|
| write CPU s/GiB | 3.45 to 3.68 | 3.47 to 3.75 | 5.59 to 5.63 | **missed**: 0.62 to 0.67 of Redis's |
| read CPU s/GiB | 1.52 to 1.57 | 1.49 to 1.53 | 1.22 to 1.28 | **missed**: 1.19 to 1.22 |
| write GiB/s | 5.5 to 6.8 | 4.8 to 6.2 | 1.4 | |
| read GiB/s | 12.4 to 15.9 | 14.4 to 16.0 | 6.5 to 6.9 | |
| one client's Gbit/s | 16.9 to 17.5 | 21.6 to 22.1 | | **missed** |
| on so many cores | 2.1 | 3.1 to 3.2 | | |

## With small blocks, and against the best peer

One pass with seed 7301, on 32 quiet cores of an EPYC without AVX-512, at the commit "Let the readers of a hot session share all its holders". The timed parts were cut to 4 s, and 3 s for small blocks. Lean Redis's resume was left out.

| GiB/s, and CPU s/GiB | writes of 2 MiB | reads of 2 MiB | writes of 64 KiB | reads of 64 KiB | slowest resume, ms |
|---|---|---|---|---|--:|
| shardkeep | 6.45, 3.72 | 16.17, 1.48 | 0.59, 36.9 | 1.36, 15.2 | 105 |
| Redis | 1.79, 7.65 | 10.02, 1.45 | 1.19, 10.7 | 4.66, 2.20 | 1,858 |
| Redis, lean | 1.38, 5.97 | 6.73, 1.01 | 1.12, 8.23 | 4.17, 1.84 | |
| Mooncake Store | 2.51, 10.43 | 7.16, 3.58 | 0.50, 44.4 | 1.37, 15.4 | 4,068 |
| Our rate over the best (target 2) | 2.57 | **1.61** | **0.50** | **0.29** | |
| Our CPU over the best (0.5 to write, 1 to read) | **0.62** | **1.46** | **4.49** | **8.24** | |

**Seven of those eight targets are missed.** The resume's and the memory's, at 1.29, are met. Each client has one call in flight, so a small block pays for a message to every holder, where Redis has one exchange.
