# Runs at scale, up to 0.1.0

## Real machines (measured)

Virtual machines of one core and 4 GiB, one rack each, about 2 ms apart. Their network runs through
tunnels that use that core, and processors may differ by a factor of two, so compare sizes and not
absolute times. Each machine ran a node and its share of the clients; seven also ran etcd. The workloads
are in `workloads/scale/`, and [the lab](../docs/testing/lab.md#real-machines) says how to run them. The runs are of `a8fad8d`, on one set of
machines, where the smaller clusters ran side by side. Three ran first, at `8ead4d5`, on another set that proved slower.

In the storm, three machines are cut off and then lose power, a fourth has its node paused for 20 s, and
within two seconds of the cut 0.6 sessions a machine resume, beside the displaced ones. Each reads
28 MiB of critical blocks, and 192 MiB in all. *Bare TCP* is the same transfers from eight random machines, made just
before, with no fault, no other load, no decoding and no checking. A *late cut* was complete only after the resumes
had begun, by at least 1 s at 100 machines and 0.2 s at 200, which may flatter them. Milliseconds:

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

The three highest marks of shardkeep at 25 machines are the slower set's.

- **The tail hardly grows**: on the same set, the p99 at 200 machines is 1.04 to 1.18 times that of the one run at 25. That flatters the
  large cluster, since four failed machines touch nearly every session among 25, and a quarter of them
  among 200. Bare TCP's own p99 varies by a factor of two or three from run to run.
- **Throughput per machine falls.** With every machine reading flat out (one run each), it is 90 MB/s at 25
  machines and 57 at 200: 37% less. Bare TCP gave 164 and 140 MB/s. The generator checks every byte
  on the same core.
- **An earlier build was faster at reading everything.** On other machines, at 193, it had the same p99, but a median of 0.3 s,
  all read in 3 s, and 75 MB/s flat out. Part of that is the machines. Compared on the same ones, at 25, the newer build takes 7 to 16% longer
  at the median, and 15 to 46% longer for a median session's whole state: it asks for smaller pieces, and here every message is dear
  ([journal](real-machines.md#the-same-runs-on-a-later-build)).

The same runs, and the power event without the storm:

| event | machines | seed | violations | errors | bulk blocks lost | others' read p99 before, during (ms) | repair began, ended (s) | blocks degraded 30 s after the event |
|---|---|---|---|---|---|---|---|---|
| storm | 25, slower set | 1 | 0 | 0 | 79 | 33, 36 | 4.8, - | 1,469 |
| storm | 25, slower set | 2 | 0 | 0 | 176 | 39, 55 | 5.0, - | 1,622 |
| storm | 25, slower set | 3 | 0 | 0 | 118 | 43, 33 | 5.2, - | 1,945 |
| storm | 25 | 1 | 0 | 0 | 105 | 21, 36 | 4.5, - | 74 |
| storm | 100, late cut | 1 | 0 | 0 | 0 | 24, 42 | 6.5, - | 95 |
| storm | 100, late cut | 2 | 0 | 0 | 0 | 21, 28 | 6.8, - | 19 |
| storm | 100 | 1 | 0 | 0 | 17 | 26, 28 | 4.8, 29.5 | 0 |
| storm | 100 | 2 | 0 | 0 | 0 | 23, 34 | 4.5, 23.8 | 0 |
| storm | 200, late cut | 1 | 0 | 0 | 0 | 25, 28 | 5.5, 31.0 | 0 |
| storm | 200, late cut | 2 | 0 | 0 | 0 | 25, 27 | 5.8, 16.5 | 0 |
| storm | 200 | 3 | 0 | 0 | 0 | 26, 29 | 4.5, 24.2 | 0 |
| power | 25 | 1 | 0 | 0 | 82 | 22, 90 | 4.8, 24.2 | 0 |
| power | 100 | 1 | 0 | 0 | 0 | 28, 99 | 4.0, 15.2 | 0 |
| power | 200 | 1 | 0 | 0 | 0 | 28, 36 | 5.0, 15.5 | 0 |

No critical block was lost. Three racks are more than a bulk block bears, and among 25 racks some have
all three; the machines' ledgers bore out every *lost*. Repair is slow here: it takes 10 to 26 s for what the links could carry in two or less. In every storm
at 25 machines, and two at 100, it had not finished when the run's fixed time ended, so **those six runs miss
the workload's bound** of no degraded block. The count of
verdicts that a node is down was, in every run, exactly what the failed nodes account for.

## What a node holds (measured)

Means over the nodes at the end of the timed part, with the highest in brackets. The real machines have
the same load each, at every size.

| | nodes | connections | MiB outside the arena | messages received a second | cores | cold start (s) |
|---|---|---|---|---|---|---|
| real machines, storm, seed 1 | 25 | 163 (196) | 34 (43) | 996 | 0.04 | 6.4 |
| | 100 | 316 (401) | 30 (42) | 457 | 0.02 | 5.7 |
| | 200 | 324 (447) | 26 (35) | 381 | 0.02 | 6.0 |
| one machine, 1,000 small sessions | 400 | 388 (567) | 16 (18) | 39 | 0.004 | 7.5 |
| the same, 4,000 sessions, worst of three | 400 | 968 (1,248) | 23 (27) | 125 | 0.016 | 5.6 |

Connections grow more slowly than the fleet, but have not levelled off at these sizes, and grow with the
sessions that a node holds. Messages fall, because the same repair is shared among more nodes. With only a few
extents on each, the fullest node held 1.3 to 1.7 times the mean.

## 200 racks on one machine (measured)

    tools/lab run workloads/scale/many-racks.toml --seed 1    # 32 cores, three minutes

It has 400 nodes and 4,000 small sessions, a rack that flaps twice, and then the storm with the power
event, which takes the etcd leader.

| seed | 1 | 2 | 3 |
|---|---|---|---|
| all sessions are created at once and filled, s | 7.9 | **11.7** | 6.3 |
| violations, errors, critical blocks lost, blocks left degraded | 0 | 0 | 0 |
| bulk blocks lost | 0 | 0 | **23** |
| healthy nodes held to be down | 0 | 0 | 0 |
| p99 of some 287 resumes, ms | **429** | 405 | 318 |
| others' read p99 before, and from the first flap until repair ends, ms | 6, 38 | **8, 39** | 5, 25 |
| repair ends after the power event, s | 11.9 | 12.1 | **12.5** |

The 23 blocks were of one session, and beyond what bulk blocks bear: [the odds](../docs/operating/sizing.md#the-chance-of-loss) are
one such session in three runs. In each run the nodes made 4,349 verdicts that a node was down, exactly
one for each failure and each node that could witness it. The preload needs about 12 cores
([journal](real-machines.md)).

## etcd under 4,000 nodes (measured)

`build/shardkeep-catalogbench` runs the nodes' own catalog code, 4,000 times over, against seven real
members with their data on disk. It has no gossip and no clients, so no hints are sent. etcd and the nodes
share 32 cores, or eight (`taskset`, `--processes 4`, the runs side by side). The worst of three runs:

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

The spread of 16 s was then the nodes' own; it is now 28 s, for the sake of reads during repair. Without it (`--all-at-once`) etcd on eight
cores keeps rolls waiting for seconds; [the journal](etcd-client.md) compares the designs. A slow
etcd cannot make a node seem down, since [liveness does not go through it](membership.md).

### The cost of announcing a change

Whoever changes a manifest sends it, whole, to each of its holders. The nodes count that as
`catalog.hints` and `catalog.hint_bytes`.

| | changes | hints for each | bytes in a hint | share of the nodes' messages |
|---|---|---|---|---|
| many-racks.toml, seed 1, with its creates (measured) | 7,500 | 17 | 800 | 1.5% |
| fleet.toml, seed 1 (simulated) | 39,000 | 71 | 3,400 | 0.5% |

In the second, the minute brought each node 690 hints, or 2.4 MB. A session of 100 extents
would cost far more: up to 280 holders, and 50 KB for each (calculated).

## The full fleet (simulated)

Every figure in this section is simulated. `tools/lab run FILE --sim` plays any workload in virtual
time on the production protocol, placement and repair code, and gives the usual report.

    tools/lab run workloads/fleet.toml --sim --seed 2 --json out.json    # about 20 minutes on 32 cores, and 47 GiB

| stood in for | by |
|---|---|
| payloads, coding, checksums | sizes, and the CPU that they would cost |
| the arena | an index of sizes. Preloaded blocks are placed by the real rules and never sent |
| sockets and TCP | first-in first-out links and uplinks, 250 µs from process to process, one thread each. Slow start, but no drops and no TLS |
| etcd | queues: about 5,000 look-ups a second at each member, 3,333 writes at the leader, 0.9 s for an election |
| the read-back | a count of each block's fragments on its holders |

**Not checked:** `violations`, since blocks have no contents ([the other simulator](../docs/testing/simulator.md) and
the lab do that). Readers do not notice a corrupt fragment. In large runs the latencies of reads and
appends come from a sample, one call in 14 here; every error and every resume counts.

**Under seed 2 the fleet misses one bound**, that on others' reads in the worst five seconds. Seed 1 met all that the model can
check, but earlier runs of that seed guided the changes that [the journal](fleet.md) tells of, and the model had no
slow start then. So seed 2 is the better guide. Seed 3, at `b37a619`, played its 60 s but was stopped by our time limit before it
gave a report; no later commit has run at this size.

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

Both met the bounds of zero on critical blocks lost, on blocks lost within the tolerance and on blocks degraded at the end. Under seed 2 a node held
5,720 connections, and 7,204 at most.

The rest of this account is of seed 1. Repair rebuilt 2.8 TB and moved 23 TB, together at 730 to 980 GB/s for most of its time.
Repair's bytes would cross the wires in 3.5 s. It takes ten times that by design: 12,000 sessions need three writes
each, and wait their turns at etcd, which then takes about 1,200 a second. Finding the manifest and fencing took 59 ms at
the median and 242 at p99, most of it in etcd's queue. The reads' yardstick is the first 5 s, in which clients still dial
nodes; a fleet at rest has a p99 of 2.15 ms.

### Against the size of the fleet (simulated)

The load of fleet.toml, at 15 sessions a node, for 10 s with no fault; one seed. For 1,000 nodes:

    tools/lab run workloads/fleet.toml --sim --seed 1 --set duration=10s --set cluster.racks=50 \
      --set group.storm.sessions=750 --set group.working.sessions=14250 \
      --set event.2= --set event.1= --set event.0=

| nodes | connections of a node | index and manifests, MiB | messages that it sends a second | fullest over mean | etcd reads / writes a second |
|---|---|---|---|---|---|
| 100, in 25 racks | 378 | 17 | 843 | 1.07 | 128 / 2 |
| 250, in 25 racks | 838 | 20 | 850 | 1.07 | 148 / 4 |
| 1,000, in 50 racks | 1,958 | 23 | 863 | 1.07 | 135 / 17 |
| 4,000, in 200 racks | see below | 25, after the faults | about 800 | 1.07 | under 500 / about 60 |

Messages hardly depend on the fleet, and memory little; the member list adds about 2 MiB at 4,000.
Connections do: every extent draws new nodes,
so a node comes to know much of the fleet, with at most three connections each way to a peer
and as many from each client process. After the storm and the repair, a node of the 4,000 had
opened or accepted 5,500 (at most 6,700); the model never closes an idle one.

### How well the model agrees

`tools/lab run workloads/W.toml --seed N`, with and without `--sim`: measured (the runs of [performance-runs.md](performance-runs.md)) / simulated
(at `92c0a66`), in ms. Bold is more than 25% off.

| workload, seed | resume p99 | whole state p99 | repair, s | read p99 before | during | worst 5 s | append p99 during |
|---|---|---|---|---|---|---|---|
| storm, 831356 | 2,312 / 2,368 | 12,962 / 13,465 | **28.4 / 41.5** | 82 / 83 | 110 / 98 | **372 / 266** | 158 / 131 |
| storm, 490280 | 1,993 / 1,901 | 13,179 / 12,835 | **30.6 / 39.5** | 91 / 88 | 102 / 92 | 266 / 255 | 144 / 119 |
| storm, 112726 | 2,049 / 1,858 | 12,099 / 11,143 | **26.4 / 38.0** | 99 / 97 | 119 / 102 | **454 / 278** | 132 / 151 |
| power, 831356 | 450 / 406 |  | **10.5 / 14.8** | 87 / 81 | 121 / 107 | 131 / 121 | **199 / 134** |
| power, 490280 | 495 / 458 |  | **9.0 / 16.5** | 87 / 82 | 118 / 100 | 136 / 111 | **232 / 172** |

Resumes agree within 10%. **Repair takes 29 to 83% longer in the model**, which misses the aim of 25%, and is further off than before the model had
slow start; why was not looked into. What other sessions feel of a failure is up to 40% too low in it, perhaps because it drops no packets; so
distrust the fleet's read ratios most. Nothing is calibrated at 25 Gbit/s.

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
