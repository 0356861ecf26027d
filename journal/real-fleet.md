# The whole fleet on real processes: 200 racks of 20 nodes

All figures are measured, with TLS, on virtual machines of four cores and 16 GiB. Each is a rack of 20 nodes, with 300 sessions of 8 MiB and their 20 or
more client processes. Traffic goes through a tunnel in user space, which uses the same cores, so a message costs a machine roughly 0.4 ms of processor time.
Speeds vary between machines by up to a factor of two. Every run is listed, and each row is one run with seed 1.
[Earlier runs](real-racks.md) on 20 racks were not clean.

```sh
tools/lab follow workloads/scale/fleet-flap.toml --seed 1 --inject --lead 200s --settle 40s --closing 100s --skew 50ms ...
```

## 20 machines

The scene does not shrink evenly, because a rack is the least that can fail. Losing one rack of 20 gives each machine as many resumes as the target does,
and 3.5 times its repair (`--set event.0.racks=1 --set group.storm.sessions=1000 --set group.working.sessions=59000`). One rack also gets a
grace of 45 or 90 s, so repair cannot end within a minute. Losing three gives each machine three times the resumes and twelve times the repair.

| run | code | racks lost | resume p50, p99, s | others' read p99 before, during, ms | repair ended, s | failed calls | outcome |
|--:|---|---|---|---|--:|--:|---|
| 1 | `c1c690a`, with `321424e` to `956a06f` | 1 | 3.4, 10.1 | 15, 1,210 | | 0 | Too short for repair, the last look and the read-back. The cores stayed full |
| 2 | `e9470a4`, with `321424e` to `a72e2a8` | 1 | 1.8, 2.6 | 17, 441 | 100 | 0 | **Clean** |
| 3 | The same, with pieces of at least 64 KiB | 1 | 1.8, 2.6 | 31, 374 | | 0 | Run 15 s shorter, and 4 blocks were still degraded |
| 4 | `db29e18` | 1, and then one flaps | 1.9, 2.7 | 19, 639 | | 0 | **Clean** |
| 5 | `db29e18` | | | | | | Void: it was started after its own start time |
| 6 | `0be0a3d` | 3 | 9.5, 13.2 | 21, over 20,000 | 127 | 149 | Nothing was left degraded |

No run had a violation. Clean means also that no call failed, no block was left degraded, and every block was read back. Run 2 differs from run 1 in
[the window's law](window-law.md) and in that [a roll keeps the surviving holders](placement.md#after-a-failure-the-survivors-stay), and the runs do not say how much each
gave. The larger pieces of run 3 saved a third of the messages and nothing in resumes, and were not kept.

In run 6, three racks took bulk blocks from 13% of the sessions. Of the failed calls, 146 were reads of such blocks and 3 were streams of such sessions. They timed out because
[an overloaded cluster gives no verdict](lost-verdicts.md#how-long-a-verdict-was-withheld). Runs 2 and 4 are nearer to the target's load on each machine, and were taken as the go-ahead.

## 200 machines

There was one run, of `a8bc629` and scale/fleet-flap.toml, with 4,000 nodes and 60,000 sessions. The seven machines with etcd's members had eight cores. At 20 s three
racks lost power, a node froze and 4,002 sessions resumed. From 85 s a fourth rack flapped. **It was not clean, because two more machines collapsed.**

| | aim | measured | |
|---|---|---|---|
| cold start | settles by itself | 16 s, against 9 to 14 s on 20 racks | met |
| repair of the three racks | 60 s | 99.9% of its bytes after 45 s, and its last write to etcd before 55 s | met |
| sessions with a lost block | at most 60 | 24, all bulk, among the 59,400 that were inspected | met, as far as seen |
| resume p99 | 1.5 times that on 20 racks | 4.7 s, which is 1.8 times run 4. The median was 2.9 s | missed |
| others' read p99 | 1.3 times the usual | 765 ms in the minute after the fault, against 71 ms, when one machine had already collapsed | missed |
| failed calls | 0 | about 7,000 on the two machines, and 22 streams elsewhere in the read-back | missed |
| violations | 0 | 373, which are all explained below | missed |
| connections of a node | bounded | 1,198 on average and at most 1,710, against 1,104 and 1,522 on 20 racks | met |

No read returned wrong bytes, Porcupine found a legal order for every session, and no critical block was lost. One block was degraded at the end. The 307 sessions of
the flapping rack resumed in 0.29 s at the median and 0.85 s at p99, apart from two that moved to a collapsed machine. The last look took 40 s, so
the read-back ran out of time with about 89% of the blocks read, and the report counts its 3,855 open calls as errors too.

**The machines were short of processor time.** They used 1.4 to 1.8 cores before the fault and 3.2 to 3.6 for the 30 s after it, when up to half a core more was stolen
by their hosts. A cold resume opens some 50 connections, and each machine made 20 at once. Repair yields to requests within a node, but not to the other 19 nodes of
its machine. Others' reads were back at their usual p99 55 s after the fault. So these ratios say little about a cluster in which each node has a machine. etcd
took 3,500 writes a second at its peak, on two cores of a member.

### The collapse

Machine 73 fell behind at 2 s, before any fault, and machine 33 at 109 s, after its host had taken half of its cores for several seconds. What began it on 73 is not known.
On both, retransmissions rose first, to thousands a second. Then connections timed out, and the processes opened up to 13,000 sockets a second, which
filled the tunnel. Neither machine recovered in the minutes that remained. No other machine followed them. [Dials are now paced](connections.md#dialling-when-everything-is-silent),
which has not been tried at this size.

So four racks were out at 20 s, and later five. The checker knew of three. It reported 183 blocks of 20 sessions as lost within the tolerance, and 190 as in too few racks.
Each of those blocks had a slot on machine 73. With the two machines added to the fault log as cut off, the same check of those sessions finds no violation. Repair had kept
their nodes in the manifests, and the ledgers show 226 of the 227 fragments in question still in their arenas. Four more sessions lost blocks to the three planned racks, where
[five are expected](../docs/operating/sizing.md#the-chance-of-loss).

### The 22 streams

They had nothing to do with the collapse or the faults. **Each waited for 30 s behind another stream of its own process.** All were bulk streams of the read-back, in which a process
reads two sessions at a time. The histories and the last look show the same for all 22:

- The session was whole just before, with at least ten fragments of every block, and no holder on a lost or collapsed machine.
- Its critical stream, which began at the same moment, ended well within about a second. Its bulk stream yielded no block at all.
- Meanwhile one other bulk stream of the process yielded 47 to 82 blocks. That session was a large one, of 58 to 370 blocks.

A process fetches blocks of equal priority in the order in which they were asked for, and a stream asks for 64 MiB ahead. With 20 readers on each machine and the cores full,
a process got only about 1.1 MB/s. So what was ahead in the queue took longer than the 30 s that a stream may wait for one block.

The order was left as it is. Taking turns among streams would avoid this timeout, but in a storm every session would then finish as late as the last, and that was not measured.
Stopping the clock in the queue would let a call outlast its timeout. [The limits](../docs/limits.md#performance) now name the case. The error's message still blames the session's nodes.

## What is left

- A second run on 200 machines, to see whether paced dials prevent the collapse. One costs about 250 core-hours, of which 100 go to starting the machines.
- Retransmissions come before the collapse. The shortest retransmission timeout is 20 ms, which a busy tunnel exceeds without losing anything. A longer one was not tried.
- When all other nodes refuse connections, a placement still asks every one of them, though [few are dialled](connections.md#dialling-when-everything-refuses) now.
- Throughput per machine with every machine reading flat out was not measured again.
