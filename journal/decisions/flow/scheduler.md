# One order for a node's work

**The problem.** A node served its connections as their sockets became ready, each for up to 1 MiB or 1 ms. In a storm on busy hosts,
a read therefore waited behind a turn of every resume. Of its round trip of 81 ms, 63 passed before the node replied (measured on `8134435`).
Only repair gave way, through an idle queue, of which the fleet simulator had a second copy.

**The decision.** [One scheduler](../../../docs/internals/transport.md#the-order-of-work) replaces both. A resume's request waits unserved, and
not as a reply, so that it pins no memory, and its bytes are looked up, encrypted and sent while they are in the cache.

Strict shortest-first was rejected by reasoning. Among equal resumes, whichever is ahead would get further ahead, and the last would end alone, at the
rate of one link. And a piece that waits for a second is asked of another holder. A bounded handicap by the logarithm of the size has neither fault.

**What it gains.** These are all the runs of slow-holders, with TLS, before the windows were redesigned. The first three rows ran once on ten quiet cores, though the workload asks for 16. The others had a
quarter of its sessions, on three cores that were also compiling, and alternated.

| | Resumes' p99, s | Others' reads in the worst 5 s, ms | Their appends |
|---|---|---|---|
| `8134435` | 5.1 | 3,202 | 2,810 |
| The scheduler, with `--nice 0` | **12.2** | 2,000 | 1,543 |
| The scheduler, at nice -10 | 2.5 | 244 | 431 |
| A quarter: `8134435` | 2.8, 3.4 | 432, 463 | 559, 951 |
| A quarter: the scheduler, with `--nice 0` | 2.9, 3.1 | 180, 265 | 463, 417 |

In the run of 12.2 s, nearly every stream waited 2 to 4 s for one block. It did not recur [with the new windows](#without-the-weight).

**The weight** gains more than the order, so it is the node's own default. The unit's `CPUWeight` and the chart's request were chosen by reasoning, and were not measured.

## Without the weight

Here slow-holders ran with `--nice 0` and TLS, in turn with 0.2.0 on a quiet virtual machine, with seeds 9101 to 9103. The resumes take as long as before, and others wait a sixth as long.

| | Resumes' p99, s | Others' reads in the worst 5 s, ms |
|---|---|---|
| 20 cores: 0.2.0 | 6.1, 5.5, 6.4 | 4,133, 2,679, 3,953 |
| 20 cores: the scheduler and the new windows | 5.9, 5.8, 5.8 | 604, 629, 463 |
| 10 cores: 0.2.0 | 8.6, 8.2, 7.8 | 7,116, 5,805, 4,846 |
| 10 cores: the scheduler and the new windows | 9.4, 8.1, 8.1 | 1,264, 1,215, 800 |

**The limit is one thread's share of a core.** On ten cores, each node's loop was runnable all the time and got 0.17 of a core. Of that, 42% went to soft interrupts, which are
mostly the lab's switches and TCP, and 10% to the cipher. None of our own functions took 1%. The worker pool counts only processor time, so it stays unused.

Linux shares cores out by thread, so the commit "Try more threads for a loop that gets only a part of a core" started workers for a loop that waits more than it runs.
These ran on 16 cores, two clusters at a time, with seeds 9201 to 9203 and earlier events.

| Workers take | Resumes' p99, s | Others' reads, ms | Their appends |
|---|---|---|---|
| Nothing | 5.4, 6.0, 5.4 | 325, 730, 387 | 822, 793, 496 |
| The pieces of resumes, with up to 8 threads | 3.8, 4.0, 3.9 | 888, 878, 666 | 841, 1,285, 801 |
| The same, with up to 3 | 3.6, 3.9, 4.0 | 485, 648, 1,011 | 639, 563, 1,293 |
| All large jobs, those of reads first, and in clients too | 2.9, 3.6, 3.2 | 647, 1,042, 747 | 576, 1,042, 670 |

In random storm 119 a client's thread is the limit. There the last row took the resume from 4.3, 4.7 and 4.1 s to 2.8, 2.7 and 2.8, and others' reads from 20-27 ms to 21-30. The loop stayed
full with the work that each piece costs it.

**It was removed.** In slow-holders it nearly doubles others' reads, and so trades the bound that is at risk for the one that is met. The workers probably take the loops' own share (reasoned).
For clients alone it looks worth having, but that was not measured, nor what it costs where resumes themselves use up the cores.

## The node's link

A read can still wait behind pieces in its node's own network queue. The commit "Try holding a simulated node's turns while its link has a queue" took no turn while that
held over 1 ms. In the simulator, with the old windows, others' worst reads in crowded-link fell from 2,110 to 785 ms, and eight other workloads hardly changed.

It was removed, because no cheap way to read that queue was found. By reasoning, a socket's `SO_MEMINFO` also counts its packets in the lab's switches, so one slow receiver would stop all
others. Asking netlink takes a global lock, and time stamps of sent packets need a read for each write. So that queue is left to the receivers' windows, and to the host's `fq_codel` or priorities.

## Random storms

`tools/lab storm` with seeds 1 to 16, simulated, before the work on windows and small blocks. Six met 1.25 times the wire time. The first draw gave working sessions bulk blocks, whose reads then rightly waited for the frozen node.

| Seeds | p99 over the wire time | Cause |
|---|---|---|
| 12, 13, 14 | 4.3 to 8.7 | Blocks of 16 to 196 KiB on fast links |
| 1, 16 | 3.6, 1.9 | Busy cores, of which a client gets no larger share than other programs |
| 9 | 2.4 | Each resume reads 7 MiB and appends 4 MiB, which the wire time leaves out |
| 2, 6, 7, 8 | 1.4 to 2.4 | With few racks an extent has no spare slot for a fourth failure, so the first append waits for a roll |

That roll waited 500 ms for the other nodes of racks in which the owner had already lost one, before it chose a narrower code. It now waits only until their probes are late.
The median resume fell from 744 to 231 ms with seed 2, and from 687 to 200 ms with seed 7, whose p99 fell from 2.4 to 1.5 times the wire time. Others' worst appends fell from 707 and 911 ms to 219 and 189.
Seeds 6 and 8 did not change. The cost is a narrower extent whenever a rack has one silent node and another that is slow.

**A second draw,** with the new windows. Of seeds 101 to 124, simulated, 17 met 1.25 times the wire time.

| Seeds | p99 over the wire time | Cause |
|---|---|---|
| 102, 119, 112 | 9.0, 5.4, 1.6 | Busy cores, as above |
| 103, 124, 116 | 3.3, 3.1, 1.5 | With 14 racks the first append waits 0.9 to 1.5 s for a roll. That fits etcd's election, and 124 did lose two of its members |
| 120 | 3.5 | First appends take 3.2 s behind a queue of 1 ms, with 467,000 overflows. Not traced |

Seeds 201 to 218 ran once each on real processes, with TLS on 16 cores. Three (209, 210, 215) were stopped at our limit of 50 s, and meet the aim in the simulator. The other 15 had no violation and no failed call.
Four met the aim, eight took 1.3 to 1.8 times the wire time, and 207, 211 and 216 took 2.2, 2.8 and 2.8. The last two have queues of 2 ms, and take 1.2 and 1.7 in the simulator, which drops no
packets. So loss is the likely cause. No storm was traced to the order on a node's link.
