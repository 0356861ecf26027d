# Asio for readiness, our own reads and writes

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

## Measured

`build/shardkeep-wirebench SERVERS REPLY_BYTES CALLS_IN_FLIGHT`: loopback, one calling thread, 256 MiB of
memory on each side. The 32-core machine was busy with other work (load average 30 to 40), so these are rough.

| arguments | runs |
|---|---|
| `8 262144 32` | 25.1, 26.0, 20.1 and 23.1 Gbit/s |
| `8 262144 16`, `8 262144 64` | 17.6 and 16.8 Gbit/s, one run each |
| `8 8192 64` | 127,000 and 133,000 calls/s |
| `8 0 256` | 656,000 and 731,000 calls/s |
| `1 0 1` | 92,000 and 8,100 round trips/s: this one measures the scheduler |

The aim was 25 Gbit/s into one thread. The transport alone gets about there, with nothing left over for
checksums and decoding. Nothing was measured on a real network, and the socket options in `tune()` are
first guesses.
