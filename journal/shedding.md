# Twice the capacity

**A client refuses a read whose turn has not come near its deadline, and hedges of writes come out of a budget.** At twice
the capacity, reads then fill 90% of the links, and writes keep 95% of their peak. [Lateness](lateness.md) has the later work on overload.

Measured with `tools/lab run workloads/overload.toml --seed 1 --quick`: 16 hosts with 50 Mbit/s each, one run for each row.

| | peak, MB/s | offered | done | failed calls |
|---|---|---|---|---|
| writes, beside reads | 40.2 | 64 | 40.0 | 5,377 of both kinds |
| reads, beside writes | 11.6 | 96 | 6.5 | |
| both | 51.8 | 160 | 46.5 (90%) | |
| reads alone (`append_rate` 0, `read_rate` 12MB/s) | 40.5, short of CPU; the links carry 100 | 192 | **31.7** | 9,155 of 11,018 |
| reads alone, shedding | the links carry 100 | 192 | **89.8** | 3,912 of 11,023 |

At first reads alone collapsed. A client serves its oldest read first, so once the queue was as long as the deadline, each read started just in
time to be cut off. Those peaks were too low, as the machine was short of CPU. On a quiet one, writes missed as well:

| MB/s | peak | offered | done before | done after |
|---|---|---|---|---|
| writes alone | 66.4 | 160 | 43.9 (66%) | **63.0 (95%)** |
| both | 72.7 | 160 | 52.3 (72%) | **85.0**, of which 65.7 reads |
| writes alone, simulated | 65.9 | 160 | 47.0 (71%) | 61.4 (93%) |
| both, simulated | 72.8 | 160 | 54.3 (75%) | 65.3 (90%) |

The guess was work lost at deadlines. It was hedges: 59,191 in a minute, against 1,710 at the peak. A fragment
that counts as late leaves the window although it is still on the link, so with 16 blocks in the pipeline each
hedge made room for the next. Hedges against a slot that is slow but answers now come out of the same budget as
a read's. In `--sim`, storm, power and flap-network give the same resume and append times as before (two seeds each), and
storm-late hedges 40% less for the same resumes.

The refusal first came after three quarters of the deadline. [On real machines](real-machines.md#a-capped-link) that failed reads of a backlog that was
gone 5 s later. Now that the newest reads go first, old ones no longer start just in time to be cut off, so it comes after fifteen sixteenths.
