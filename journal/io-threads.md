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

## Threads: one for a node, and one for a client

`tools/peers --tests stream --stream-clients N` reads 8 GiB in one process, split among N clients and sessions.
One run each, of three reads:

| clients, each with its thread | Gbit/s | cores, with the check of every byte |
|---|---|---|
| 1 | 19.4 (20.6 in a later run) | 1.8 |
| 2 | 38.0 | 3.4 |

One client's thread is the limit: zero-copy sends at the nodes changed nothing (19.8), and largest windows of 2, 4
and 16 MiB gave 18.1, 18.7 to 20.0, and 18.3 on a 4 GiB session. **So one client misses its 25 Gbit/s on this machine.** Threads scale
almost perfectly, so a process that reads several sessions gets there with two clients. For a single
session, the client would have to hand gathers to a second loop, with peers and windows of its own. That is not built.

A node with several threads was not built either. Twenty nodes served 17 GiB/s with the clients on 25 cores in
all, and a session spreads over at least eight nodes, so a client's thread fills up long before a node's.
