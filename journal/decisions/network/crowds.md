# Crowds of new clients

**A crowd is short of processor time, and most of that goes to its connections.** storm-crowd's p99 is 628 ms, where 0.2.0 took [1,160](../../runs/storm-runs.md) on another day.
Its bound of 350 is **missed**, and so are both bounds on others' reads.

The storms here are measured with TLS on 32 virtual cores of an EPYC without AVX-512, once for each of the seeds 7301 to 7303. The events were moved to 2 s, and the runs ended after 4 to 10 s,
with `--quick`. None had a violation or a failed call. Runs of nearly the same code differed by up to a quarter.

| The final code | the three seeds | bound |
|---|---|--:|
| resume p99, ms | 619, 628, 843 | 350 |
| others' reads in the worst 5 s, p99, ms | 221, 332, 236 | 80 |
| `read_during_settled` | 3.1, 4.5, 5.3 | 1.5 |

## Where the time goes

A profile of the whole machine, from the fault until the last of the 272 resumes (seed 7301, in the first round below). The cores are 90% busy for the first 0.6 s.

| ms of processor time for each resume | with our own short handshake | with OpenSSL's |
|---|--:|--:|
| The client's main thread, mostly starting OpenSSL | 5.8 | 5.8 |
| The client's own thread | 23.2 | 27.8 |
| Nodes, with their other work | 21.9 | 28.5 |
| of those two: the kernel, with the lab's switches | 19.6 | 21.2 |
| of those two: libcrypto | 10.0 | 13.3 |
| etcd, working sessions, and the lab's checks | 8.1 | 10.8 |

The bound leaves 41 ms for all of it, on cores that are never idle. A resume makes 19 dials, 16 handshakes and about 100 packets each way, and no function of ours has more than 2%.
On real machines, each client and node brings cores of its own.

A resume waits for about thirteen round trips: three to a seed, one for the other seeds' word on the cluster, three to its holders with the Promise, one Accept, and four or five
for Gets, beside which the append runs. In the final code's first run, the median client had started OpenSSL after 53 ms, had fenced the old owner after 382, and was ready after 520.
No resume waited for a roll or was refused a ballot, and repair begins only after 3 s.

**Others' reads** wait for a core in their own process, once in each of several round trips. For single calls in the storm, the 90th percentile was 13 to 25 ms unread in the caller's socket and 22 to 47 ms in the node.
`read_during_settled` comes from the four seconds in which 1,300 sessions are repaired: a read's p99 is then 14 to 38 ms, against 5.

## What was tried

The first round ran four builds in turn, on a noisier host than the final code. The second and third rows were being profiled.

| | resume p99, ms | others' worst 5 s, ms |
|---|---|---|
| `2ed26102`, with our own handshake | 524, 761, 778 | 120, 327, 342 |
| and mute slots passed over, and handshakes in turns | 570, 928, 764 | 138, 242, 244 |
| and OpenSSL's handshake | 762, 1,026, 1,252 | 151, 121, 517 |
| and a time slice of 0.2 ms for the working clients' threads | 604, 1,024, 1,175 | 140, 416, 470 |

**Mute slots are passed over** (kept). This was the only timeout on the path. A new owner sent fragments to dead slots, and then waited for twice its usual round trip, which its handshakes had inflated. Its
append's p99 was 106 to 160 ms behind that of its reads, and is now level with it. Hedged writes fell from 1.2 for each resume (on ten cores) to 0.1. In the simulator, an append after a slow takeover fell from 118 ms to under 2.
The cost is a spare slot, or a fragment for repair to add, if a live holder is three round trips behind the others.

**OpenSSL's handshake replaces ours** (kept, although it is slower). We had put the gain of ours at 1.8 ms, from a quiet client. In a crowd it is about 10 ms of processor time for each resume, and a tenth to two fifths of the p99.
But the bound is missed with either, so 600 lines of a handshake that no cryptographer had seen were not worth keeping. They went in the commit "Let OpenSSL make the short handshakes". The keys and the ticket's extension are still ours.

**Handshakes in the scheduler's turns** (removed, and [later brought back](order-in-a-crowd.md); the commit "Answer handshakes in the scheduler's turns"). Others' calls waited 6 to 8 ms in the node in place of 22 to 47. But the pieces of resumes now queued
behind the handshakes, which made their reads a tenth to a half slower, and others' whole reads gained little.

| Also tried | |
|---|---|
| Nodes at `--nice -10` from the start, in turn with the final code | p99 687, 785 and 798 ms, and others' reads 252, 412 and 428. It saves one full handshake for each client, and nothing else |
| A provider that shows OpenSSL only the algorithms that we use | A new process's start, full handshake and short one took 2.0, 0.67 and 0.14 ms, against 2.1, 0.80 and 0.14 |
| First windows of 2 MiB for streams and 512 KiB for calls | The p99 of two crowds of 85 was a quarter below their neighbours', on a machine too noisy to tell. It would overflow slow links |

Not built, by reasoning:

- **A gateway that takes over for the client** would leave it one connection. But among thousands of nodes the gateway has no connection to the holders either, and every byte would travel twice.
- **Narrower extents for small sessions** would save a third of the connections, and take twice their size in memory in place of 1.5 times.
- **Fewer seeds in the vote on the cluster** would save one connection of sixteen. Letting the holders vote would let a stray seed choose its own witnesses.

## One session, many readers

Readers passed over a holder only if it lagged behind the others, so eight equally busy holders stayed so. A read-only handle whose pieces wait now has an order of its own. In the simulator, with 60 readers and the
holders' links as the limit, each parity holder's share rose from 5.6% to 8.2%, of an even 8.3%, and 11% more was read. A reader that does not wait still decodes nothing.

`bench/crowd/crowd.py`, once on the 32 cores, with TLS and the 24 nodes on four of them:

| | p50, s | p99, s | failed | nodes' CPU for each, ms | full handshakes for each |
|---|--:|--:|--:|--:|--:|
| 2,000 new processes open and read one session | 5.6 | 9.0 | 0 | 15.6 | 8.3 |
| 1,500 create one each, with three racks frozen | 4.8 | 7.9 | 0 | 19.2 | 3.3 |

The twelve holders served 4.4% to 10.4% each. **The tail is still seconds,** since the nodes have 31 s of work for four cores. A part of that is the clients' own impatience: after 170 ms without a ticket all their connections
make full handshakes, and after 500 ms they repeat their lookups, six times on average. Clients that were themselves short of cores made 1.1 full handshakes, and cost the nodes 10.4 ms (on another machine). More patience would delay a client whose first seeds are frozen, and was not tried.

Without TLS, 2,000 clients that keep opening one session on ten shared cores had a median of 169 ms in the worst process, and no failure. Every open still reads etcd. With 400 clients in one process that read blocks of 2 MiB,
the median was 14 ms and the p99 3.5 s, which was not traced. Both ran before the change above.
