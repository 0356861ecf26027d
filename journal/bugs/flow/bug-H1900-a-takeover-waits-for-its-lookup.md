# H1900: a takeover could wait for seconds for its look-up

**In one real storm, one takeover of eight took 1,478 ms in place of 25. Three timers could hold a resume's look-up for that long, and all three are mended.** Nothing was lost. That run's records were not kept,
so it is not proven that these caused it. The first fits the figure, after a stall of etcd of 490 ms.

| The timer | In its test, before | Now |
|---|--:|--:|
| A gateway asked a second member of etcd after three times its slowest recent read. So one stall of etcd, as on a busy disk, made it wait for a member that died seconds later | 2,994 ms, after a stall of 1 s | under 100 ms |
| A client gave its gateways 1 s for each that it had asked. A dead one counted too, so the client stayed with a slow one | 2 s | 1 s |
| A gateway that failed between its ping's answer and the look-up's was not pinged again for a second | over 1 s | under 100 ms |

**The fixes.** A read of etcd now counts for at most four times the delay after which it was hedged. So the delay grows by at most twelve times in a round, and a lasting overload still raises it to 3 s in two or three rounds.
Among 4,000 nodes it begins at 194 ms, and one round is enough for 2.3 s. Only gateways that have answered add to a look-up's patience. Their pings begin after the usual time of silence, and the distance between them doubles.

**How they were found.** By reading every wait of a takeover. The simulator had shown nothing: 12,993 takeovers in 100 storms, each of which also lost etcd's leader, took at most 77 ms. Its etcd never stalls, and the faults came before the resumes.

**The third timer sets the p99 if racks fail just after the resumes have begun.** These are simulated, with 24 racks of which three lose power, and a frozen node. Each row has 816 takeovers from 12 seeds.

| The faults come after, ms | Before: the 90%, the 99%, the last | Now |
|--:|--:|--:|
| 1.5 | 30, 37, 40 | 30, 37, 40 |
| 2.5 | 32, **1,006**, 1,010 | 32, 66, 78 |
| 3 | 36, **1,007**, 1,010 | 36, 67, 79 |
| 4 or 5 | **1,006**, 1,010, 1,025 | 66, 79, 87 |

With faults at 14 other times up to 40 ms, the last of about 7,700 resumes was ready after 198 ms.

**What was ruled out** (by reading). A dial or handshake to a frozen node delays the others by 2 to 128 ms. One lost SYN costs 1 s, but no step needs any one node. Four silent seeds among the first six cost one silence timeout.

**The option that lost** (reasoned) was to leave a live gateway after less than 1 s. When thousands of resumes keep etcd busy, that would double its load.

**Tests.** `CatalogTest.OneStallOfEtcdDoesNotMakeALaterReadWaitLongForADeadMember`, `FirstLookup.*`.
