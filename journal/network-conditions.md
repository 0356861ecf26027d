# Network conditions in the lab, and 0.1.0 under them

0.1.0 was tuned on one kind of link: 500 Mbit, a queue of 20 ms, no delay. To judge a data path on others,
the lab needed short queues, priorities, distance and busy hosts, on a kernel whose only queueing
disciplines are tbf, htb and FIFOs.

## Delay

| option | |
|---|---|
| netem; fq or etf with a departure time set by BPF | none of them is in this kernel |
| a general user-space emulator | not tried: without offload it makes two system calls for every 1,500 bytes |
| our own line on tap devices, with offloaded frames | chosen: two system calls for up to 64 KiB |

Each rack has a line for what it sends, so a frame is copied out and in once, and racks use different
cores. The lines run at real-time priority, or `busy` would lengthen them. Frames pass them even while the
delay is 0, or they would be overtaken when a delay ends. That costs about 0.16 ms a round trip.

## Priorities

There is no prio discipline. An htb that also set the rate would have made a link with priorities
differ from a plain one in its bursts too. So the same tbf sets the rate, and an htb with unlimited
classes under it only chooses the order.

## What bare TCP sees

Measured with `tools/lab links`, on a busy machine:

| | wanted | measured |
|---|--:|--:|
| round trip between zones; under the delay; both (storm-far) | 2; 10; 12 ms | 2.27; 10.34; 12.36 ms |
| wait in a full link (storm-far; storm-shallow) | up to 20; 1.5 ms | 18.6; 1.40 ms |
| the same with priorities: CS4; CS2; unmarked; CS1 | | 0.28; 0.29; 6.6 ms; starved |
| under that delay at 10 Gbit: one host out to 8; 8 into one | 9.5 Gbit/s | 8.3; 9.1 Gbit/s |
| the same, 10 hosts all at once | 95 Gbit/s | 55 Gbit/s |
| the same, one connection | | 2.4 Gbit/s, about a default send buffer of 4 MiB a round trip |

## A floor for a storm

The first two versions were slower than the system that they were to bound. On storm-kv, equal shares
from eight senders took 1.32 times the wire time. We blamed TCP's unfairness, but taking each piece
from whichever sender is ready gave 1.41. The main cause was the harness, which started threads while bytes
moved. With threads and connections made beforehand it is 1.10 to 1.13, handshakes left out. Critical bytes
are played alone, since among other hosts' bulk they took 3.8 times the wire time on storm.

## 0.1.0 on every workload

Measured: the programs of `fdd2ae1`, seed 1, one run each, on an otherwise idle virtual machine with 32 EPYC cores.

| workload | resume p99 / wire | bare TCP | full state / wire | bare TCP | reads: settled, worst 5 s | appends, settled | repair / wire |
|---|--:|--:|--:|--:|--:|--:|--:|
| storm | 1.06 | 2.00 | 1.15 | 1.06 | 1.07, **3.4** | 1.11 | 3.9 |
| storm-late | 1.13 | 1.14 | 2.30 | 1.05 | **1.61**, **3.6** | 3.07 | 4.7 |
| storm-kv | **1.18** | 1.13 | 1.19 | 1.10 | 1.09, **10.1** | 1.60 | 3.6 |
| storm-priorities | **1.13** | 1.16 | 1.14 | 1.15 | **1.16**, **9.3** | 1.96 | 3.8 |
| storm-shallow | **1.21** | 1.18 | **1.17** | 1.06 | 1.19, 2.7 | 1.03 | 3.8 |
| storm-busy | **1.32** | | **1.39** | 1.15 | 1.45, 4.2 | 1.62 | **10.8** |
| storm-far | **1.77** | 1.10 | **2.25** | 1.06 | 2.24, 3.3 | 1.78 | |
| storm-fast | **1.96** | 2.31 | **1.29** | 1.30 | **1.51**, **3.2** | 1.25 | 104 |
| trace | **4.44** | 3.13 | 1.18 | 1.01 | | | 3.9 |
| power-fast | 1.79 | 4.50 | | | **3.11**, **3.5** | **4.99** | 7.1 |
| power | 1.29 | | | | 1.13, 1.5 | **1.86** | 3.5 |
| flap-power | 1.14 | | | | 1.00, 1.4 | 0.46 | 3.8 |
| flap-network | 1.30 | | | | 0.97, 1.6 | 0.42 | 2.9 |
| one-frozen | | | | | 0.97, 1.3 | 0.94 | |
| one-crawling | | | | | 0.96, 1.2 | **1.48** | |

Bold misses the workload's bound, on this ratio or on its unsettled form. Also missed: storm's median
resume (1.62), storm-shallow's appends before any fault (p99 249 ms), and storm-fast's read
amplification (1.09). No run had a violation or lost a block within tolerance, and only overload had errors.
These met all their bounds too: peers (resume p99 118 ms), read-cost (16.4 GB/s, 1.60 CPU s/GiB),
write-cost (6.6 GB/s, 3.79 CPU s/GiB) and overload (2,465 calls unavailable).

- Bare TCP's columns are from a **busy** machine (load 30 on 32 cores), so they decide nothing. The
  one for storm-busy is from the quiet machine, but with threads started during the storm.
- Bare TCP is no floor where it is above 2. Its threads are Python's, which is probably the limit
  for many short transfers at 10 Gbit and more. Why storm's critical bytes take it so long was not traced.
- storm-far ran with `--quick`. In a full run on the busy machine its repair took 299 s, 50 times the
  wire time, and stayed slow after the delay had ended. The cause was not traced.
- storm-fast's full state is of one session, since the other lost a block. Two more runs, while the
  virtual machine's cores waited for the host's, gave 2.9 and 4.4 for the resume, and 2.3 and 5.9 for the full state.
