# Runs at scale, up to 0.1.0

**From 25 to 200 real machines the slowest resume hardly grew, and throughput for each machine fell by 37%.** The simulated fleet of 4,000 nodes
missed one bound. [Later runs](real-fleet.md) had 4,000 real nodes. Commit c66b8df has this page with every row of every run.

## Real machines (measured)

Virtual machines of one core, a rack each, played `workloads/scale/` at `a8fad8d`. In the storm three lose power, a node is paused, and 0.6
sessions a machine resume with 28 MiB of critical blocks. A *late cut* was complete only after the resumes had begun. The slower set ran
`8ead4d5`. These are ranges over the runs, in milliseconds:

| machines | runs | resume p50 | resume p99 | bare TCP p99 | all read p99 | bare TCP p99 |
|---|--:|---|---|---|---|---|
| 25, slower set | 3 | 636 to 699 | 898 to 1,016 | 509 to 1,210 | 7,954 to 8,268 | 1,653 to 1,921 |
| 25 | 1 | 423 | 645 | 860 | 5,701 | 1,924 |
| 100, two with a late cut | 4 | 334 to 395 | 626 to 857 | 403 to 1,343 | 3,704 to 4,312 | 1,609 to 1,988 |
| 200, two with a late cut | 3 | 392 to 420 | 672 to 761 | 500 to 927 | 3,853 to 4,243 | 1,656 to 1,986 |

The large cluster is flattered, since four failed machines touch nearly every session among 25, and a quarter of them among 200. Reading flat out,
a machine got 90 MB/s among 25 and 57 among 200, where bare TCP gave 164 and 140.

No run had a violation, an error or a lost critical block. Repair took 10 to 26 s, and **in six storms of eleven it had not finished** when the run
ended. In the power event without a storm, others' read p99 went from 22 to 28 ms to 90, 99 and 36 ms on 25, 100 and 200 machines.

A node had 163, 316 and 324 connections at those sizes, about 30 MiB outside its arena, and 0.02 to 0.04 cores. A cold start took 6 s.

## etcd under 4,000 nodes (measured)

`bench/catalog` of commit c66b8df ran the nodes' own catalog code, 4,000 times over, against seven real members. The worst of three runs:

| | 32 cores | 8 cores |
|---|---|---|
| 4,000 nodes start at once, until the last has signed in | 1.7 s | 3.8 s |
| 60,000 manifests are created | 11.4 s | 22.2 s |
| 4,000 look-ups at once, p99 | 0.12 s | 0.42 s |
| the same, as the leader and two other members freeze | 0.38 s | 0.88 s |
| meanwhile 12,000 sessions roll, each in its turn within 16 s: a roll's p99 | 0.30 s | 0.54 s |
| the slowest roll | 2.2 s | 1.9 s |
| 4,000 more look-ups, 6 s after the freeze, p99 | 0.19 s | 0.48 s |
| all rolls, and 24,000 swaps by repair, are done after | 23.3 s | 24.2 s |
| 4,000 nodes start again, with three members still frozen | 0.9 s | 3.3 s |

## The full fleet (simulated)

Earlier runs of seed 1 guided [the changes](../decisions/repair/fleet.md), so seed 2 is the better guide. Seed 3, at `b37a619`, was stopped before it gave a report.

| simulated, one run each | bound | seed 2, at `655fbfd` | seed 1, at `3be96a9`, without slow start |
|---|---|---|---|
| p99 of about 4,000 resumes | 1.25x of wire time | 1.21x: 535 ms against 441 | 1.19x: 518 ms against 435 |
| slowest resume | 3 s | 0.70 s | 0.73 s |
| whole state, p99 | 1.25x | 1.14x | 1.13x |
| sessions whole | 99.9% | over 99.95% | over 99.95% |
| bulk blocks lost | | 4,439 | 2,727 |
| errors | 0 | 0 | 0 |
| others' read p99 during repair | 1.2x | 1.02x: 4.23 ms against 4.17 | 0.97x: 2.2 ms against 2.3 |
| the same, worst 5 s | 3x | **3.37x**: 14.0 ms | 2.3x |
| repair done | 45 s | 40.5 s | 41.5 s |
| memory for a byte | 1.32 | 1.286 | 1.286 |
| fullest node over the mean | 1.15 | 1.09 | 1.07 |

At 15 sessions a node, only the connections grew with the fleet: 378 among 100 nodes, 1,958 among 1,000 and 5,720 among 4,000, which led to
[a bound](../decisions/network/connections.md). A node's index stayed at 17 to 25 MiB, and its messages at 800 to 860 a second.

At 40,000 nodes, etcd's look-ups in a storm would break first, and then the member list (on paper). The cure is to run cells of up to 4,000
nodes, each with its own etcd, and to choose the cell by a hash of the session's name.
