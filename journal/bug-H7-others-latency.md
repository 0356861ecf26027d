# H7: other sessions' reads slow down when racks lose power (improved, but open)

**How it showed.** On links of 10 Gbit/s with TLS, their read p99 was 2.6 to 3.6 times the usual. The guarantees promise at most
twice the usual value in any five seconds. Found by the outside review of `0f9f5e8`.

**The cause.** The slow reads come in three groups. In the first 0.3 s, the displaced sessions' resumes fill links and cores. There is a
burst in the half second in which repair begins. Then repair takes much of the nodes' threads, which no flow's window can see.

**The fix, in part.** Both now give way to working sessions. [A small resume](../docs/internals/flow-control.md#small-resumes) is paced and
keeps its queue short. A node that serves reads decodes at most 100 MB/s, except for blocks without margin. Only the pace changes, so no
answer depends on it. A holder tells a critical stream of working sessions in a field that older clients ignore there.

**What it measured.** The workloads ran as they are, with TLS and in turn with `0f9f5e8`, on an otherwise idle machine with 32 cores.
These are all the runs. Latencies are the p99 over its usual value. The first series had the two rules above, with a limit of 250 MB
for a small resume in place of 125 MB. The second also spread the rolls, which was not kept. The exact code that was kept has not been measured.

| power-fast | Aim | `0f9f5e8` | First series | `0f9f5e8` | Second series |
|---|---|---|---|---|---|
| Reads, until repair ends | 1.2 | 4.21, 3.99, 3.12 | 1.36, 1.80, 1.71 | 3.32, 4.40, 3.79 | 2.01, 1.90, 1.81 |
| Reads, in the worst 5 s | 1.5 | 4.36, 4.35, 3.24 | 1.41, 2.02, 1.87 | 3.36, 4.59, 4.10 | 2.41, 2.36, 2.01 |
| Appends | 1.5 | 5.19, 5.68, 7.34 | 1.73, 1.96, 1.98 | 4.41, 7.56, 4.63 | 1.84, 2.29, 1.72 |
| Repair ends after, s | | 5.8, 6.1, 5.9 | 8.1, 7.2, 7.1 | 5.2, 5.7, 5.8 | 7.5, 7.5, 8.2 |
| The median resume, ms | | 236, 244, 250 | 460, 472, 462 | 237, 317, 273 | 463, 467, 482 |

| power | Aim | `0f9f5e8` | Second series |
|---|---|---|---|
| Reads, until repair ends, over their settled p99 | 1.2 | 1.11, 1.17, 1.16 | 1.13, 1.05, 1.21 |
| Reads, in the worst 5 s | 2 | 1.49, 1.31, 1.31 | 1.31, 1.30, 1.40 |
| Appends, over their settled p99 | 1.5 | 1.88, 1.55, 1.42 | 1.61, 1.75, 1.97 |
| Repair ends after, s | | 11.4, 10.5, 11.5 | 10.0, 9.7, 10.9 |
| Bulk blocks lost, all beyond their tolerance | | 68, 71, 78 | 113, 76, 168 |

Nobody has traced the difference in the last row. Those blocks are lost at the instant of the failure, before any repair.

**The cost.** In power-fast, repair runs for about 4.5 s in place of 2.8, and a resume takes about twice as long. By reasoning, the cost is
larger on faster links: a resume of 125 MB takes half a second on any of them, and the design's failure needs about 30 s of decoding.

**What failed.** Stewards put off the rolls of sessions whose blocks all had a margin, by up to 2 s. The burst at the start of repair
stayed as it was. So its cause may be the scans, new connections or the owners' own rolls, and it has not been traced.

**Tests.** `PowerFailure.*TheDisplacedSessionsResume`, `GivingWay.*` and `FlowTest.OnlyASmallResume*`.

**Still open.** The aims are missed, and four runs of six also missed the guarantee. Resumes of over 125 MB are not paced, because quick
resumes of large sessions are what the store is for. `PowerFailure.*LargerSessionsResume` shows what they do, and is expected to fail.
