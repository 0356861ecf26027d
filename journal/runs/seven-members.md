# Seven members of etcd under a million sessions

**On these machines the answer is no.** Seven members held a million sessions with ease, but calls failed at 2,500 creations and deletions a second, and the target is 5,000.
Three racks died at that lower pace. The storm's p99 was 7.2 s, one machine's 475 resumes failed, and the repair had not ended after ten minutes.

**No answer was wrong, and nothing was lost,** through two real power cuts as well. Hypervisors took over half of some machines' cores at times, so the times say little about real servers.
But the slow machines showed [four weaknesses](#what-stands-in-the-way) that a quiet one hides. None is mended.

All figures are measured, and each is from one run, unless it says otherwise. A *pair* is a creation and a deletion.

## The question

Do seven members of etcd carry a million sessions, 5,000 pairs a second and the repair of three racks together, and what is the storm's p99 meanwhile?

One machine cannot say. The nodes need 12 ms for a pair, so the churn alone would take 60 cores. Seven members would share their cores and one drive, and have no network between them.
And only a machine that loses power drops what a node or a member has not flushed.

## The fleet

| Virtual machines | Each |
|---|---|
| 7 | 4 cores, and a member of etcd 3.6.9 |
| 40 | 8 cores, 10 nodes in 5 racks, 4 clients, and 25,000 sessions of one 1 KiB block |

That is 400 nodes in 200 racks, without TLS. A node has 37,500 slots, which is ten times what it would have among 4,000. Traffic goes through a tunnel in user space, and speeds differ between machines by up to a factor of two.
The fleet was held for 75 minutes, or 424 core-hours, against a plan of 175.

```sh
bench/scale/pack.sh build pack
fleet() { LD_LIBRARY_PATH=pack/lib bench/scale/fleet.py --build pack --etcd ETCD --hosts HOSTS --index INDEX --dir DIR --begin-at TIME \
  --port 7000 --nodes 400 --clients 4 --racks 200 "$@"; }
fleet --disk 640MiB --memory 192MiB grow:25000:840:160 idle:120 ordeal:180:25:1000:475    # The power was cut in the last step.
fleet --disk 640MiB --memory 192MiB cut:240:625:125 storm:3:475 verify:1:300
fleet --memory 256MiB grow:25000:660:128 idle:20 ordeal:100:25:375:475 ordeal:100:25:1000:450
bench/scale/fleet_summary.py OUTPUTS
```

The runs with disks are of 11f5197d, and the one in memory of 02083f9d. **All but the first also had a [trial's change to dials](#a-machine-whose-link-has-a-long-queue-stays-out), which is not in the release.**
The start after the power cut had [the trial of larger groups](#a-node-stays-with-a-member-that-lags) too.

**The plan had 1,000 nodes and only real pairs, and was wrong.** Short runs reached 1,350 creations a second with disks and 1,480 without, at 55 to 70 ms of the nodes' time for each. A node keeps 512 connections,
so it dialled all the time, and each dial of a host's name starts two threads. With 400 nodes, numeric addresses and all nodes as seeds it took 22 ms; the three changes were not timed apart.
Even so the machines could not make 5,000 real pairs, so 1,000 are real and `shardkeep-etcd-replay` sends the rest.

## Where the time goes

| | Creating a million | 19,000 resumes as three racks die | 25,000 resumes after a power cut | Readiness after it |
|---|--:|--:|--:|--:|
| Nodes | In memory | In memory | With disks | With disks |
| The limit, s (reasoned) | 65 | 0.37 | 0.5, and 10 for etcd's start | 24 |
| Half of the machines had ended after, s | 470 | 6.4 | 20.8 | **None in 240** |
| 90% | 529 | 7.8 | 21.7 | |
| The last | 586 | 8.8, and one failed at 30 | 23.1 | |
| One call: typical, slowest 1%, s | 2.1, 7.1 | 3.9, 7.2 | 1.1, 17.4 | |
| Failed calls, on sessions that existed | 0 | 475 | 0 | |
| **The nodes' machines, up to the 90%** | | | | |
| Programs | 12% | 66% | 14% | 18% |
| The kernel, which mostly sends | 19% | 20% | 16% | 25% |
| Idle for a disk | 0 | 0 | 3% | 2% |
| Idle otherwise | 51% | 3% | 49% | 34% |
| Taken by the hypervisor | 18% | 11% | 18% | 21% |

The first limit is etcd's one thread, at the 65 µs that a write took it. The others are the processor time that [one machine](../decisions/membership/sparing-etcd.md#three-racks) measured, over 320 cores.

- **Creations wait at their gateways.** Getting the session was 97% of a call, and most placements queued, since a gateway makes two at once. The last machines were not those that lost most to the hypervisor (a correlation of -0.09).
  A client takes its gateways in turn, so its calls probably pile up at the slowest (reasoned).
- **The storm computes.** Half of the takeovers had returned after 1.1 s, 90% after 2.1 and the last after 5.8. The reads ended after 2.8, 5.0 and 7.9 s, and the appends after 3.9, 5.9 and 8.8.
  Nodes had 68% of the cores and clients 4%. The machine whose resumes failed had [collapsed](#a-machine-whose-link-has-a-long-queue-stays-out) 30 s before, so eight racks were out, and not three.
- **After a power cut, resumes wait for the start.** The first session worked after 16 s, and all had ended 7 s later.
- **Readiness waits for the stewards' scans,** at 94 requests for a session, of which a quarter were pings. Most machines had about 1,000 sessions left in hand at 240 s.

With a million sessions, the first `status` took 2.3 s, the next two 0.57 s, and `ok-to-stop` 0.48 s. etcd's file had 850 MB, and an idle member used 0.2 cores.

## What etcd carried

| Pairs a second asked for | Beside it | Done a second | Failed |
|---|---|--:|--:|
| 1,000 real, 1,500 replayed, for 100 s | The storm after 56 s, and its repair | 760, 1,260 | 3%, 14% |
| 1,000 real, 4,000 replayed, for 100 s | The rest of that repair | 610, 660 | 1%, 80% |
| 5,000 replayed, for 20 s, twice | 930,000 sessions, and some creations | 3,400 and 2,900 | 6% and 15% |
| 2,500 replayed, for 25 s | No nodes | 2,050 | 11%, and none in two of the four replays |
| 3,760 replayed, for 25 s | No nodes | 2,470 | 21% |
| 5,000 replayed, for 25 s | No nodes, but the replays' own slow filling | 370 | 88% |

The replay does not hold back as a gateway does, so it fails more, and wastes what etcd can do. The second row was to have a storm too. That never began, because six machines waited at a member that lagged, as the script no longer does.

**The limit is the thread that applies, on the slowest member.** In the fourth row it was busy for 17 to 38% of the time on six members, and for 70% on one that lost over a third of its cores to the hypervisor.
In the fifth, two were at 96%. In the second row one member fell 59,000 entries behind. No member used over 2.4 of its 4 cores, and there was no election.

By those shares, undisturbed members would manage 8,000 to 12,000 pairs (reasoned). That has not been seen, and the shares were at times twice as high for the same load.
So the slack is under a third, and there is now [a design of cells](../decisions/membership/cells.md).

The repair had made 99,000 rolls after 210 s, for about 210,000 damaged sessions. After 10 minutes 173 blocks were still degraded, and none was lost. A sample of 99,468 sessions then read back right.

## The power cuts

With disks, 928,495 of 947,598 creations were acknowledged. Two machines had collapsed in the last six minutes, which probably explains the others. All 47 machines then lost power, with their unflushed writes, while a churn was running.
The two collapsed again at once, so the power was cut a second time after two minutes. The table has the start after that.

Three racks died five minutes later, and 19,000 sessions resumed. **The p99 was 17 s,** the median 2.7 s, and none that existed failed.

All sessions were then read twice. In the first reading, with 10,000 callers, the same two machines collapsed once more, and 0.6% of the calls failed as *lost for now* or *unavailable*. `status` counted one block as lost for some minutes.
The second had 2,560 callers, who repeated 11 calls. **It found 928,564 sessions with the right bytes, and on no machine fewer than had been acknowledged.** That compares counts, and not names. The churn's sessions were not checked.

## What stands in the way

### A machine whose link has a long queue stays out

It happened to seven machines in four episodes. In the two that were traced, it began when a hypervisor took about 70% of the cores, for 20 s or more.
The tunnel drops little, so its queue grew until no dial got through. One machine then opened 4,200 sockets a second, repeated 23,000 SYNs and their answers, and accepted none. Its tunnel was still draining 100 s after all programs had ended.

The spare socket of [H1016](../bugs/network/bug-H1016-dead-path.md), one every second for each unanswered dial, is new since [the last such runs](real-fleet.md#200-machines-again), and makes nearly all of those sockets.
**A trial opened it only after 1, 2, 4, 8 and 16 s, and machines collapsed all the same.** Those three recovered once the load had ended, but two that began with the old queue did not within two minutes. Of the four before it none did, though two had almost no load.
That is no comparison in turn, and the change delays the way off a dead path, so it was not kept. A real switch would drop packets, and a real server has a tenth of the connections.

### One flapping machine keeps all nodes busy

While a machine came and went, the other nodes' share of the cores rose from 21% to 75%. A profile of one showed them unpacking manifests and choosing stewards, and nearly all sessions were in hand, where three racks damage a fifth.
That work grows with a node's slots. It is probably also what took the storm's cores (reasoned).

### A node stays with a member that lags

A member answers a write only once it has applied it. One that lags still answers probes and shows progress, so `KvClient` keeps it, and a clerk takes a sixteenth or more of all changes with it (by reading).
To leave a member whose revision is far behind another's should let etcd run at the pace of its majority. **Try this before cells.**

**A wrong guess** was that the groups were too small. They leave every 20 ms however slow etcd is, so a trial held one back while four were under way. That halved the proposals and gained nothing:
21% failed at 3,760 pairs with it and without, and at 5,000 it did 2,500 a second against 2,900 and 3,400. The cost is in the keys.

### A client's changes go to few gateways

A client knows its seeds and 32 other nodes, and sends its first 16 changes to one of them. With 16 callers in each of 80 clients, the fleet made 1,300 sessions a second on machines that were 62% idle. With 32 callers in each of 160 it made 2,160.

## On one machine

These had 200 nodes in 200 racks and one member of etcd on 32 quiet cores, at 11f5197d.

| | | Bound |
|---|--:|--:|
| A power cut of 200,000, with disks in memory: 5,000 waiting resumes; all nodes ready | 7.4 s; 74 s | 10 s; 90 s |
| Three racks die just after that, and 3,800 resume: median, p99 | 2.2 s, 4.6 s | |
| `status` with 749,493 sessions, twice | 0.48 s, 0.32 s | 2 s at a million |
| Manifests that stewards read for each slot of a restarted node | 0.066 | 2 |

The larger run was meant for a million, but its arenas of 64 MiB were full at 61,000 slots each. A run of a standby's failover among 200,000 sessions gave no figure within its 230 s.

## In the simulator

**`workloads/fleet-million.toml` has still not run to its end.** Its preload alone took 55 GB and an hour of processor time, and it was stopped there, since the machine was shared.
Half of it did end, with 500,000 sessions on 200 racks of ten nodes and half the uplinks (seed 730001, 29 GB, 87 minutes of processor time). That gives etcd only half of its load.

| Simulated | | Bound |
|---|--:|--:|
| Failed calls, lost blocks, and blocks left degraded | 0 | 0 |
| The repair, with 104,000 rolls in 3,600 groups, had ended at | 28.5 s | 60 s |
| 9,470 resumes: the p99 over its wire time | **3.3** | 1.25 |
| The small ones' p99 | **281 ms** | 250 ms |
| Others' read p99 over the usual: during repair; in the worst 5 s | **1.41**; 1.53 | 1.2; 3 |
