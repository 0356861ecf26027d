# Measuring 0.3.0

**"None gets worse" does not hold.** [The benchmarks](../../docs/benchmarks.md) have the runs. In all three pairs with 0.2.0, resumes were further from their wire time in storm-kv,
storm-priorities and storm-late, and appends were slower in storm-shallow. In power-fast's first pair, repair took 12.8 s against 7.2. None of these was traced.

## The method

[The last runs](storm-runs.md) left out bulk blocks to save time, and their scripts were not kept. Now `bench/suite/play.py` plays whole sessions, and only the times are shortened.

| Choice | Why |
|---|---|
| The versions take turns for each workload, and not for each set | Noise comes in spells. In one set of six workloads the cores waited 1,368 s for their host, and in the same set with other seeds 30 and 34 s |
| Noise is read from the steal time in `/proc/stat` | It can be had for each run. Its sum over that set was also 1,368 s, as the host had measured |
| Each version plays with its own lab and today's workloads | The probe and the checker follow each version's messages. The baseline has no TLS, which favours it |
| The faults come after about 5 s | A run still takes 20 to 59 s, most of it to load and check. The price is that *usual* and *during* rest on few calls |

One seed does not give two versions the same resumes. In storm-late with seed 52702, 0.3.0's slowest had a wire time of 4.2 s and took 5.3, and 0.2.0's had 2.6 and took 2.6.
So compare the ratios, and not the milliseconds, where sessions differ in size.

## What went wrong

- The storm with disks first had 2 GiB for each of 48 nodes, on a drive with 77 GB free. Nodes reserve their disks at the start, so none of three runs gave a report. In two a node said
  that there was no room, and in one etcd failed in a commit. With 1 GiB it ran, but no longer in turn with the runs in memory.
- The time ran out. The page says which workloads had fewer than three runs, and which had none.

## Small calls may cost more than in 0.2.0

These were measured with TLS on four cores of a saturated machine, shortly after `a09de552`. 0.3.0 cost more in all six pairs, but by anything from 2% to 38%. It was not repeated on a quiet machine.

| CPU s/GiB | 0.2.0 | 0.3.0 |
|---|---|---|
| read-small | 25.4, 12.9, 18.0 | 32.2, 15.4, 18.3 |
| write-small | 63.5, 44.8, 51.9 | 87.9, 57.8, 54.2 |
