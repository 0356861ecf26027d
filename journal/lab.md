# The lab's network

**Links are `tbf` with a small burst, delay is our own line on tap devices, and priorities are an htb under the tbf.** Bare TCP gets 1.05 times the
wire time on them. The kernel that we had offers only tbf, htb and FIFOs.

## Links

A `tbf` burst is sent for free, so a large one flatters short transfers, while one below 64 KiB makes
the kernel split every offloaded packet. The burst is 72 KiB at 500 Mbit (1.2 ms), and frames are 1,500
bytes; no other size was tried. `tools/lab links workloads/storm.toml`, on 32 cores under BBR:

| bare TCP | over wire time |
|---|---|
| one host to another | 1.05x |
| 8 hosts into one, and one out to 8 | 1.05x |
| 8 hosts into both hosts of a rack | 1.05x |
| one 2 MiB block from 8 hosts | 1.04x |
| all 48 hosts pulling equal shares from 8 fixed others | 1.23x to 1.28x (Reno: 1.18x to 1.34x) |

The first four are the cost of headers. The last, taken for 1 s and 3 s on a busy machine, loads every
uplink fully in both directions and cannot move work off a slow sender. It first measured 4.5x, which
looked like a fault in the fabric; it was 768 Python threads taking turns at the interpreter's lock.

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

## Staying out of the way

- **Resuming processes start ahead of the timed part,** on no host, and enter its namespace with their order. Their host can be drawn only at the
  event, and starting them then would put gigabytes of page faults into the storm.
- **A power loss stops processes, and kills them later.** Behind a dead port the two look the same, and freeing arenas would take cores from the storm.
- **A block's content follows from its id,** so a reader needs no table. Filling 2 MiB takes 56 µs, and checking it 66.
- **The generator reports its own lag,** since a soak showed calls being made seconds late. The disk was suspected, but the generator had been asking
  the library's thread for the session's size before every call.
