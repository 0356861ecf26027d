# Asio for readiness, our own reads and writes

**Asio only says when a socket is ready, through epoll, and we make the transfers ourselves.** So a cancelled call gives the caller's
memory back at once.

A hedged read lands fragments in the caller's memory and abandons the slow ones; a write sends from the
caller's memory and may time out. In both cases the memory must be free the moment that the call is cancelled.

| option | verdict (reasoned, not measured) |
|---|---|
| gRPC | copies each payload into and out of a message, and has threads of its own |
| Asio's `async_read` and `async_write` | keep the buffer until the cancellation has gone round the loop, and cannot be cancelled in mid-frame without losing the connection |
| io_uring | the kernel keeps the buffer, which is the same problem; often forbidden in containers |
| **Asio waits, we call `recvmsg` and `sendmsg`** | nobody but us ever holds the pointer. Costs one `epoll_ctl` per wait |

At first a peer had two connections, foreground and background. But a frame cannot be overtaken once it has
begun, so a read or a mark would wait behind every 256 KiB fragment being written. Requests with a payload
got a third.

## io_uring as a way to wait

Commit 860f013 builds with Asio's io_uring backend, which was a little worse ([the machine and the command](cheap-bytes.md)).

| | write CPU s/GiB | write GiB/s | read CPU s/GiB | read GiB/s |
|---|---|---|---|---|
| epoll | 3.41 to 3.58 | 6.8 | 2.17 to 2.20 | 10.8 to 11.2 |
| io_uring | 3.66 to 3.80 | 6.5 to 6.6 | 2.17 to 2.32 | 10.7 to 11.4 |

Submitting the transfers too was not built. At 256 KiB each, system calls are not where the time goes.

## The transport alone

Measured with `bench/wire` of commit c66b8df, on loopback with one calling thread, on a busy machine. The arguments are the servers, the
bytes of a reply and the calls in flight.

| arguments | runs |
|---|---|
| `8 262144 32` | 25.1, 26.0, 20.1 and 23.1 Gbit/s |
| `8 262144 16`, `8 262144 64` | 17.6 and 16.8 Gbit/s, one run each |
| `8 8192 64` | 127,000 and 133,000 calls/s |
| `8 0 256` | 656,000 and 731,000 calls/s |
| `1 0 1` | 92,000 and 8,100 round trips/s: this one measures the scheduler |

So one thread reaches about 25 Gbit/s, with nothing left for checksums and decoding. That led to [more threads](threads.md).
