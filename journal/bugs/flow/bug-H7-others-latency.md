# H7: other sessions' reads slow down when racks lose power (fixed for links, open where cores are short)

**How it showed.** On links of 10 Gbit/s with TLS, their read p99 was 2.6 to 3.6 times the usual. The guarantees promise at most
twice the usual value in any five seconds. Found by the outside review of `0f9f5e8`.

**The causes.** The slow reads came in three groups. In the first 0.3 s, the displaced sessions' resumes filled links and cores. Repair
took much of the nodes' threads, which no flow's window can see. And all nodes stood still in the moment in which repair began:

- Repair's connections took each node past 128 descriptors. The kernel then doubles its table, which stops a process with several threads
  for about 30 ms. A trace of context switches showed all 21 nodes waiting there. A shell that passes on a high descriptor hides this.
- A node's first blocks were decoded into fresh huge pages. Clearing one took 6 ms in a virtual machine.
- Nearly all sessions rolled at once.

**The first fix.** A resume of up to 125 MB was paced at 250 MB/s, and a node that served reads decoded at most 100 MB/s. Both are replaced below. Such a node also
[spreads its rolls](../../../docs/internals/repair.md#sharing-a-node-with-its-clients) over 2 s. Blocks without margin are exempt from both, and the margin is that of
a fresh scan. A node reserves its descriptors when it starts, and its buffers have small pages. Only times change, so no answer depends on any of this.

**What it measured.** The workloads ran as they are, with TLS and seeds 9301 to 9303, in turn with `0f9f5e8`, on an otherwise idle virtual machine with 32 cores.
These are all the runs. Latencies are the p99 over its usual value, and a figure that misses the workload's aim is in bold.

| power-fast | Promise | Aim | `0f9f5e8` | `8341abe` |
|---|---|---|---|---|
| Reads, in the worst 5 s | 2 | 1.5 | **4.24, 4.20, 3.52** | **1.62, 1.63, 1.63** |
| Reads, until repair ends | | 1.2 | **4.22, 3.80, 3.25** | **1.53, 1.63, 1.48** |
| Appends | | 1.5 | **5.85, 7.19, 2.92** | **2.21, 1.59, 1.81** |
| Repair over its wire time | | 15 | 9.0, 9.0, 8.8 | 13.7, 13.5, **16.4** |

| power | Promise | Aim | `0f9f5e8` | `8341abe` |
|---|---|---|---|---|
| Reads, in the worst 5 s | 2 | 2 | 1.38, 1.47, 1.35 | 1.45, 1.51, 1.40 |
| Reads, until repair ends, over their settled p99 | | 1.2 | 1.13, 1.18, 1.17 | 1.09, 1.13, **1.22** |
| Appends, over their settled p99 | | 1.5 | **1.87, 1.52, 1.65** | **1.72, 1.67, 1.59** |
| Bulk blocks lost, all beyond their tolerance | | | 74, 146, 76 | 107, 106, 169 |
| Sessions that lost none, % | | | 96, 94, 94 | 95, 94, 94 |

So the promise held in all six runs, and the stricter aims of power-fast are still missed. No run had a violation, a failed call or a lost critical block.

**The lost bulk blocks are chance.** Earlier runs had lost 68, 71 and 78 on `0f9f5e8`, and 113, 76 and 168 on a trial of this fix. A session loses its bulk
blocks if all three racks are among its ten lowest slots, which is so for 6% of them, and real nodes place at random whatever the seed. In the simulator
the seed decides that too. Over seeds 1 to 60, both `0f9f5e8` and a trial build of this fix lost 116 blocks on average, from 13 to about 240, and no seed differed by more than two.

**The cost.** In power-fast, a resume takes about twice as long, and in both workloads repair ends about 2 s later ([figures](../../runs/cost-of-fixes.md#racks-that-lose-power)).
By reasoning, the cost is larger on faster links: a resume of 125 MB takes half a second on any of them, and the design's failure needs about 30 s of decoding.
A node's table of descriptors takes up to 256 KiB of the kernel's memory.

**What failed.** The pacing alone (`69e8d8b`) left the worst 5 s at 2.57, 2.30 and 2.77 in shortened runs. In 33 further ones, with resumes down to
60 MB/s, decoding down to 25 MB/s, spread rolls or small pages, they were 1.75 to 3.17. The burst at the start of repair stayed in all of them, which led to the
descriptors. So that is the part that decided it. What the spread rolls and the small pages add to it has not been measured.

**Tests.** `PowerFailure.*TheDisplacedSessionsResume`, `GivingWay.*`, `RollsAfterAFailure.*`, and `test_a_node_does_not_stop_*` in
tests/cli/test_repair.py.

**Resumes of any size.** Larger resumes were not paced, and `PowerFailure.*LargerSessionsResume` showed 1.4 times the usual p99 against an aim of 1.2. Now no resume is:
[a steady stream keeps a short queue, and a read goes all at once](../../decisions/flow/one-rule-for-links.md). That test shows 1.11 (simulated).

## Where cores are short (open)

The pace also spared the cores. In power-fast, reads in the worst 5 s took 1.32 and 1.42 times the usual on `8134435`, and 1.83 and 5.25 on `92fa5830`.

We suspected repair. But in a trace, 22 of the 25 slowest reads fell into the 0.25 s in which twelve resumes used up the machine. Their pieces waited 3.3 ms for the working
clients' own threads, and only 0.8 ms in the nodes, which ran at nice -10 and went first. These are single shortened runs with TLS on 32 cores, where the usual p99 is 7 to 9 ms.

| | Reads' p99 in the worst 5 s, ms | Appends' |
|---|--:|--:|
| As it was | 24 | 119 |
| Without repair's pace | 21 | 83 |
| Time slices of 0.1 ms for the clients | 23 | 61 |
| **Nodes at nice 0** | 17 | 49 |
| That with a faster cipher, 8 pieces of a stream in hosts, 15% of the thread for repair, and rolls not spread | 14 | 30 |

- A node now takes -10 only once its cores have been busy for half a second. The Debian unit still sets it at all times.
- A stream whose pieces wait in the holders may have 8 out, and not 16. With 8 for every stream, one whose own thread is 5 ms late filled only 60% of its link (a unit test).
- Repair's 100 MB/s are gone. With nothing in their place, reads' p99 during repair was 18 ms against 14, and with 15% of the thread 10. It now has a fifth while the node serves reads.
  That follows the processor's speed, but it is still a limit, and not all that is left.
- The spread rolls stay. Without them, six of the 25 slowest reads came in the 50 ms in which the rolls began.

Together these gave [2.07 and 2.02](../../runs/storm-runs.md), which misses the promise of 2. `PowerFailure.ReadsKeepThePromise*` shows the bug in the simulator, with resumes on the working sessions' own slow processors.
To close it, resumes would have to leave cores idle, which would slow them.
A client's table of descriptors was left to grow, [which was a further cause](../../decisions/repair/others-reads.md). That entry also replaces the fifth.
Among thousands of idle sessions, [long events on the nodes' threads](../../decisions/repair/stalls.md) broke the promise with cores to spare. Four of those are mended, and that entry lists the rest.

## An attempt to remove needless work (failed)

In that test the cost is per message, and a window that meets a queue cuts its pieces smaller, which makes more messages. The resumes moved in 35,039 pieces, where 4,608 whole
fragments would do. So pieces were kept whole, and streams were also made to wait while their own process had a read under way. All figures are simulated, with the tests' own seed.

| | Usual p99, ms | During the resumes, ms | Ratio (at most 2) | The last resume ends, ms | Ratio on links alone (at most 1.2) |
|---|--:|--:|--:|--:|--:|
| As it is | 12.2 | 44.3 | 3.65 | 2,674 | 1.18 |
| Whole fragments for streams | 12.2 | 27.9 | 2.30 | 256 | 1.35 |
| Whole fragments for reads | 5.0 | 16.9 | 3.42 | 1,266 | 1.42 |
| For both | 5.0 | 12.2 | 2.47 | 256 | 1.78 |
| Streams wait for their process's reads | 12.2 | 29.7 | 2.45 | 3,917 | 1.18 |
| That, with whole fragments for reads | 5.0 | 13.4 | 2.71 | 2,142 | 1.42 |

None keeps the promise, so none was kept. Whole fragments also break the bound on links, because a read then waits behind larger pieces. The waiting helps only within one process, and
in the real workload the resumes are other processes. The small pieces are real waste, though. A cure would have to tell a queue in front of a processor from one in front of a link, and keep pieces whole only for the first.

The last column is `ReadsKeepTheirLatencyWhileLargerSessionsResume`. It gives 1.11 to 1.22 over seeds, so a change that only shifts its timing can fail it.
