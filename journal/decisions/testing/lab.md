# The lab's network

**Links are `tbf` with a small burst, delay is our own line on tap devices, and priorities are an htb under the tbf.** Bare TCP gets 1.05
times the wire time on them. Its figures are from `tools/lab links`, which commit c66b8df has.

A `tbf` burst is sent for free, so a large one flatters short transfers, while one below 64 KiB makes the kernel split every offloaded
packet. It is 72 KiB and [0.5 ms of bytes](../../bugs/testing/bug-T1023-the-labs-links-were-slow-and-could-be-bypassed.md). With the 72 KiB alone, bare TCP took 1.04 to 1.05 times the wire time into or out of a host or a rack, and 1.23 to 1.28 when all 48 hosts
pulled at once. On storm-kv it took 1.10 to 1.13, or 1.32 to 1.41 while the harness still started threads as bytes moved.

| option | |
|---|---|
| netem; fq or etf with a departure time set by BPF | none of them is in this kernel |
| a general user-space emulator | not tried: without offload it makes two system calls for every 1,500 bytes |
| our own line on tap devices, with offloaded frames | chosen: two system calls for up to 64 KiB |

Frames pass the lines even while the delay is 0, or they would be overtaken when a delay ends. That costs 0.16 ms a round trip. The kernel
has no prio discipline, and an htb that also set the rate would have changed the bursts too, so it only chooses the order.

| | wanted | measured |
|---|--:|--:|
| round trip between zones; under the delay; both (storm-far) | 2; 10; 12 ms | 2.27; 10.34; 12.36 ms |
| wait in a full link (storm-far; storm-shallow) | up to 20; 1.5 ms | 18.6; 1.40 ms |
| the same with priorities: CS4; CS2; unmarked; CS1 | | 0.28; 0.29; 6.6 ms; starved |
| under that delay at 10 Gbit: one host out to 8; 8 into one | 9.5 Gbit/s | 8.3; 9.1 Gbit/s |
| the same, 10 hosts all at once | 95 Gbit/s | 55 Gbit/s |
| the same, one connection | | 2.4 Gbit/s, about a default send buffer of 4 MiB a round trip |

Resuming processes start ahead of the timed part, and a power loss stops processes and kills them later. Otherwise page faults and the
freeing of arenas would take cores from the storm.
