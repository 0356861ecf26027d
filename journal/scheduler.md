# One order for a node's work

**The problem.** A node served its connections as their sockets became ready, each for up to 1 MiB or 1 ms. In a storm on busy hosts,
a read therefore waited behind a turn of every resume. Of its round trip of 81 ms, 63 passed before the node replied (measured on `8134435`).
Only repair gave way, through an idle queue, of which the fleet simulator had a second copy.

**The decision.** [One scheduler](../docs/internals/transport.md#the-order-of-work) replaces both. A resume's request waits unserved, and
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

In the run of 12.2 s, nearly every stream waited 2 to 4 s for one block. That was not traced. A node that gets a tenth of a core may have little left once it has served the reads.

**The weight** gains more than the order, so it is the node's own default. The unit's `CPUWeight` and the chart's request were chosen by reasoning, and were not measured.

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
