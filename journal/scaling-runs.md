# Runs at scale, up to 0.1.0

**From 25 to 200 real machines the slowest resume hardly grew, and throughput for each machine fell by 37%.** The simulated fleet of 4,000 nodes
missed one bound. [Later runs](real-fleet.md) had 4,000 real nodes. Commit c66b8df has this page with every row of every run.

## Real machines (measured)

Virtual machines of one core, a rack each, about 2 ms apart, played `workloads/scale/` at `a8fad8d`. Three runs came first, at `8ead4d5`, on a
slower set of machines. In the storm, three machines lose power, a node is paused, and 0.6 sessions a machine resume with 28 MiB of critical
blocks. *Bare TCP* is the same transfers with no fault and no other load. A *late cut* was complete only after the resumes had begun, which may
flatter them. Milliseconds:

| machines | seed | resume p50 | resume p99 | bare TCP p99 | slowest take-over | all read p99 | bare TCP p99 |
|---|---|---|---|---|---|---|---|
| 25, slower set | 1 | 638 | **1,016** | 1,210 | 116 | 8,268 | 1,831 |
| 25, slower set | 2 | 636 | **937** | 509 | 100 | 7,954 | 1,653 |
| 25, slower set | 3 | 699 | **898** | 622 | 100 | 8,151 | 1,921 |
| 25 | 1 | 423 | **645** | 860 | 54 | 5,701 | 1,924 |
| 100, late cut | 1 | 375 | **857** | 403 | 59 | 4,107 | 1,609 |
| 100, late cut | 2 | 334 | **626** | 1,343 | 79 | 3,704 | 1,988 |
| 100 | 1 | 395 | **626** | 468 | 50 | 4,312 | 1,744 |
| 100 | 2 | 362 | **745** | 1,136 | 128 | 4,224 | 1,915 |
| 200, late cut | 1 | 420 | **761** | 927 | 82 | 4,243 | 1,986 |
| 200, late cut | 2 | 392 | **750** | 550 | 60 | 3,853 | 1,656 |
| 200 | 3 | 399 | **672** | 500 | 131 | 3,976 | 1,659 |

![Resume times against the number of machines](scaling-machines.png)

The large cluster is flattered, since four failed machines touch nearly every session among 25, and a quarter of them among 200. Reading flat out,
a machine got 90 MB/s among 25 and 57 among 200, where bare TCP gave 164 and 140.

No run had a violation, an error or a lost critical block. Repair took 10 to 26 s, and **in six storms of eleven it had not finished** when the run
ended. In the power event without a storm, others' read p99 went from 22 to 28 ms to 90, 99 and 36 ms on 25, 100 and 200 machines.

What a node holds, as means with the highest in brackets:

| | nodes | connections | MiB outside the arena | messages received a second | cores | cold start (s) |
|---|---|---|---|---|---|---|
| real machines, storm, seed 1 | 25 | 163 (196) | 34 (43) | 996 | 0.04 | 6.4 |
| | 100 | 316 (401) | 30 (42) | 457 | 0.02 | 5.7 |
| | 200 | 324 (447) | 26 (35) | 381 | 0.02 | 6.0 |
| one machine, 1,000 small sessions | 400 | 388 (567) | 16 (18) | 39 | 0.004 | 7.5 |
| the same, 4,000 sessions, worst of three | 400 | 968 (1,248) | 23 (27) | 125 | 0.016 | 5.6 |

The last row is `workloads/scale/many-racks.toml`, whose resumes had a p99 of 318 to 429 ms. None of its three runs had a violation or held a
healthy node to be down.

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

[The etcd client](etcd-client.md) compares the designs. A changed manifest is sent whole to each holder, which was 1.5% of the nodes' messages in
many-racks.toml, and 0.5% in the simulated fleet.

## The full fleet (simulated)

Earlier runs of seed 1 guided [the changes](fleet.md), so seed 2 is the better guide. Seed 3, at `b37a619`, was stopped before it gave a report.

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

Repair rebuilt 2.8 TB and moved 23 TB. It takes ten times its wire time by design, because 12,000 sessions wait their turns at etcd. At 15 sessions
a node and with no fault, only the connections grow with the fleet. A node of the 4,000 held 5,720, which led to [a bound](connections.md).

| nodes | connections of a node | index and manifests, MiB | messages that it sends a second | fullest over mean | etcd reads / writes a second |
|---|---|---|---|---|---|
| 100, in 25 racks | 378 | 17 | 843 | 1.07 | 128 / 2 |
| 250, in 25 racks | 838 | 20 | 850 | 1.07 | 148 / 4 |
| 1,000, in 50 racks | 1,958 | 23 | 863 | 1.07 | 135 / 17 |
| 4,000, in 200 racks | see below | 25, after the faults | about 800 | 1.07 | under 500 / about 60 |

At `92c0a66` the model's resumes agreed with real ones at 500 Mbit within 10%. Its repair took 29 to 83% longer, and what other sessions feel of a
failure was up to 40% too low. [Its calibration](fleet-simulator.md) came later.

## At 40,000 nodes (on paper)

In the order in which they break:

1. **etcd, in a storm and in repair.** With ten times the racks an event of three touches no more
   sessions, but the spread of their swaps grows with the members, to 280 s; it should follow the
   number of sessions that were hit. A storm of 40,000 look-ups would take over 1 s.
2. **Connections.** A node would hold tens of thousands, and accepts at most 100,000.
3. **The member list.** Every node holds all of it, some 20 MB, and a cold start gossips 40,000 rumours to
   each of 40,000 nodes. It is capped at 65,536 names.

The cure for all three is the same: run cells of up to 4,000 nodes, each with its own etcd, and choose
the cell by a hash of the session's name. No session spans cells, and loss is already rare at 200 racks.
Within a cell, the next steps are to put several sessions' swaps in one transaction, and to let a
resume bring the manifest with it.
