# epoll against io_uring, and how many threads

The machine and the command are in [cheap-bytes.md](cheap-bytes.md).

## io_uring: no

Commit 860f013 builds with Asio's io_uring backend under `-DSHARDKEEP_IO_URING=ON`.

| | write CPU s/GiB | write GiB/s | read CPU s/GiB | read GiB/s |
|---|---|---|---|---|
| epoll | 3.41 to 3.58 | 6.8 | 2.17 to 2.20 | 10.8 to 11.2 |
| io_uring | 3.66 to 3.80 | 6.5 to 6.6 | 2.17 to 2.32 | 10.7 to 11.4 |

It is a little worse. This tested io_uring only as a way to wait: we do our own reads and writes, so that a
cancelled call gives its memory back at once. Submitting the transfers too could save system calls, but at
256 KiB each those are not where the time goes, and the kernel would keep the caller's buffer beyond a cancellation.
That was not built. In [the Xeon's profile](cheap-bytes.md#a-second-round-on-a-xeon), `epoll_wait` is 6% of the CPU, and two thirds
of that are switches of threads, which io_uring has too.

## Threads: one for a node, and up to three for a client

`tools/lab compare --tests stream --stream-clients N` reads 8 GiB in one process, split among N clients and sessions.
One run each, of three reads:

| clients, each with its thread | Gbit/s | cores, with the check of every byte |
|---|---|---|
| 1 | 19.4 (20.6 in a later run) | 1.8 |
| 2 | 38.0 | 3.4 |

One client's thread is the limit: zero-copy sends at the nodes changed nothing (19.8), and largest windows of 2, 4
and 16 MiB gave 18.1, 18.7 to 20.0, and 18.3 on a 4 GiB session. Threads scale almost
perfectly, so a fast stream now [gets two more](stream-threads.md). Later, [workers](worker-threads.md) took their place.

A node has one. Two threads that share nothing would be much like two nodes in its place, so that is what was measured
(Xeon, one run each, with `--set TEST:cluster.nodes_per_rack=2` and half the memory):

| processes in a rack | write CPU s/GiB | write GiB/s | read CPU s/GiB | read GiB/s |
|---|---|---|---|---|
| 1 | 2.48 | 4.5 | 0.96 | 15.6 |
| 2 | 2.69 | 6.0 | 1.18 | 14.1 |

Two cost 8 and 22% more CPU, probably because each finds less to do when it wakes. The rates are within that machine's noise.
A session spreads over at least eight nodes, so a client's thread fills up long before a node's; a host with a faster link
than one thread can fill could run several nodes.
