# Threads share the work on bytes, and nothing else

**A process has one event loop, and hands each transfer, encoding and decoding to a pool as a job.** The core stays on one thread. That
replaced extra event loops for fast streams, which did nothing for writes. Reads have since [ceased to be jobs](watched-sockets.md).

With everything on one thread a client read 19.4 to 20.6 Gbit/s, and two in one process 38.0. Zero-copy sends (19.8) and larger windows
(18.1 to 20.0) changed nothing.

| Option | |
|---|---|
| Shard sessions over threads | Not built. It does nothing for one session, which is the case that matters |
| Checksum each piece as it arrives, while it is in the cache | Kept, but not enough. The checksum fell from as much time as the copy to under half |
| Two more event loops that each gather whole blocks | 0.1.0's design, which e7ca423 has. It took a busy Xeon from 10–14 to 31–33 Gbit/s. But each loop had its own connections, windows and opinion of the peers |
| Connections that belong to IO threads | Not built. Every request and reply would cross threads, and a cancellation would have to reach into another loop |
| **One loop, with jobs** | Kept. One mechanism covers sockets, TLS and coding, and at low load a job is a plain function call |

The pool adds a thread whenever its threads are three quarters busy by processor time. The length of the queue would start threads for a
single read, and elapsed time would add them on a host whose cores are all taken (reasoned).

Measured with `shardkeep-resumebench` on four cores of an idle EPYC without GFNI, with a session of 2 GiB. Each figure is one run, in Gbit/s.

| | reading, two racks dead | cores | reading, healthy | writing |
|---|---|---|---|---|
| bare TCP | 98, 78 | 3.1 to 3.4 | 76, 83 | |
| more event loops | 42, 47 | 2.3 to 2.4 | | 17, in an earlier run of 8 GiB |
| **jobs** | 45, 52 | 3.4 to 3.6 | 45, 52 | 26, 25 |
| and a window of at least 8 MiB, with no preference for holders that are on time | 49, 49 | 3.4 to 3.5 | 54, 52 | 29 |
| and that with receive buffers of 2 MiB from the start | 46, 48 | 3.3 to 3.4 | 56, 57 | |
| or that with workers that spin for 50 µs before they sleep | 54, 51 | 3.5 to 3.6 | | |

Jobs win on writes and on simplicity. On degraded reads they gain about a tenth, and use a third more processor time for a byte. Spinning
was within the noise, and so was `SO_RCVLOWAT`: writes went from 4.36 to 4.26 CPU s/GiB, and reads from 1.86 to 1.84.

## The caller's thread

The caller spent 0.3 ms of each block waiting for its turn on the client's thread. On a busy Xeon, one run each:

| | Gbit/s | cores |
|---|--:|--:|
| as it was | 18.4 | 1.9 |
| the client's own thread takes no blocks, so that it answers sooner; with two or three others | 21.8, 20.4 | 2.6, 2.9 |
| **a blocking `next` brings along the blocks that are ready** (`app/client/ready_blocks.h`) | 32.2 | 2.9 |
| and the client's own thread takes no blocks | 25.9 | 2.7 |
| or huge pages for the buffers; and for the arenas | 31.7; 31.1 | 2.7 |
| a later series, with the ready blocks: no extra thread | 13.6 | 1.3 |
| one | 25.5 | 2.4 |
| **two** | 30.0 | 3.0 |
| three (27.7 on 3.0 cores in another run) | 21.3 | 2.0 |

Asking for the next block ahead of time would have been less code, but starts its timeout early. On an idle EPYC, 8 GiB went from 16.9 to
17.5 Gbit/s at `780058f` to 21.6 to 22.1.

0.1.0's windows took a wait for the reader's own thread for a queue, which gave 15 to 21 Gbit/s. Capping their scaling by the link's speed gave
28 to 36, but would have undone [what fast fleets need](../repair/fleet.md). Allowing for the loop's own delay gave 26 to 32, and cost others' worst
five seconds a little (simulated: from 3.3 and 3.7 to 3.5 and 4.4). [Flow control](../flow/flow-control.md#a-late-thread) still allows for it.

## A node has one loop

Two loops that share nothing would be much like two nodes in its place, so that is what was measured (Xeon, one run each):

| processes in a rack | write CPU s/GiB | write GiB/s | read CPU s/GiB | read GiB/s |
|---|---|---|---|---|
| 1 | 2.48 | 4.5 | 0.96 | 15.6 |
| 2 | 2.69 | 6.0 | 1.18 | 14.1 |

Two cost 8 and 22% more CPU, and the rates are within the noise. A session spreads over at least eight nodes, so a client's thread fills
up long before a node's. But in a storm every node serves as much as a client reads, so a node [now has workers too](tls-records.md).
