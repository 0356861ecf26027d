# Serving bytes with TLS: our own records, VAES, and a node's workers

**OpenSSL makes only the handshake.** We frame the records, Intel's IPsec-MB runs the cipher where it is faster,
and a node uses the worker pool that a client has. A core serves 1.6 times as much.

**Problem.** With TLS a node's one thread served 8 to 11 Gbit/s, against 35 in the clear. OpenSSL 3.0's AES-GCM does not use
VAES, and each byte was copied three more times: into OpenSSL's record, out of it, and again after decryption.

## Records

| Option | |
|---|---|
| The kernel's TLS | The test machines' kernels lack it, as many hosts' do |
| A provider that gives OpenSSL a faster cipher | Not built. It keeps the copies, and is as much code |
| A newer OpenSSL | Debian 12 has none |
| **Take the traffic secrets, as for the kernel's TLS** | Kept. The record layer of TLS 1.3 is a header, a counter and one call of the cipher |

The tests hold it to the standard by talking to OpenSSL's own records, with each cipher, padding and key updates. It also
replaces a key after 2^24 records, which OpenSSL never did. The library adds 2 MB to the wheel, and is optional.

Three nodes and four streaming clients on eight cores of a busy EPYC, three runs in turn:

| | Gbit/s a node | Gbit/s for each core of a node |
|---|---|---|
| before | 6.0, 7.1, 7.3 | 9.1, 9.8, 9.1 |
| after | 12.7, 13.0, 13.1 | 15.6, 15.2, 14.8 |
| after, in the clear (one run) | 16.5 | 23.5 |

## Workers, which at first made it worse

We expected that a node needed only to be given the pool. On a quiet machine with twelve clients it then served 15 Gbit/s on 2.3 cores, which is 6.5 for
each. There were two causes, found by forcing workers on a node with five clients.

- **A reply was stamped before it waited for a worker.** Flow control took that wait for a queue in the network, and shrank
  the pieces from 500 to 45 KiB, each of which paid for two wake-ups. Now the stamp is renewed as the reply leaves, unless the
  socket was full. That took a core from 8.6 to 18.2 Gbit/s (one run each).
- **Every job woke a worker**, while the loop's thread went to sleep. Now one job may always wait for that thread. A core
  went from 18.3, 15.5 and 18.4 Gbit/s to 20.4, 21.9 and 21.2, and a lone client from 24, 21 and 22 to 29, 26 and 25.

With both cured, twelve clients streamed from three nodes on a quiet machine of 32 cores, in turn with `c66b8df`. A node meets the aim of 25 Gbit/s, but with TLS
each of its cores serves a little less than the one core did.

| | `c66b8df`, Gbit/s | for each core | `fb56325`, Gbit/s | for each core |
|---|---|---|---|---|
| In the clear | 25.6, 31.2, 27.5 | 31.1, 37.5, 30.1 | 47.8, 41.4, 41.6 | 43.7, 43.7, 44.1 |
| With TLS | 8.1, 8.7, 8.2 | 8.2, 8.7, 8.2 | 31.4, 27.4, 25.2 | 7.9, 7.9, 8.0 |

## Small messages

A call that comes now and then has a flat profile. A fifth is the switch of threads, and most of the rest is code that has left
the cache. So its cost follows the number of wake-ups, and little else.

- Link-time optimisation with `-fno-semantic-interposition` gained nothing: an occasional read took 2.9, 3.1 and 3.1 ms with it,
  and 2.9, 3.5 and 3.2 without.
- Asio makes one `epoll_ctl` for each wait, which is 1 to 3% of such a call. Only its private interface or a loop of our own would avoid that.
- The meter of the longest turn is under 2%, and the counters' map under 2%. Both stay.

None of this makes a byte cheaper in the clear. On eight busy cores a read took 1.06 to 1.11 CPU s/GiB, against 0.89 to 1.08 before and 0.68 to 0.70 for the leanest
Redis. Three quarters of it are in the kernel, mostly to wake threads, to copy and to look up pages.

## What is left of a storm at 25 Gbit/s

**The median resume of storm-fast is bound by the machine's processors, and we found nothing large to remove.** It has 23 ms of wire time. These are single runs of
a shortened storm on 32 virtual cores, from traces of every piece, in ms:

| | Zen 5, TLS | Zen 3, TLS | Zen 3, in the clear |
|---|--:|--:|--:|
| Until the session is taken over | 16 | 29 | 8 |
| From there until the last critical block | 50 | 90 | 73 |
| The median over its wire time | 3.0 | 5.1 | 3.7 |

On Zen 5 the takeover is 4 ms to start OpenSSL, 5 ms for the first handshakes and the lookup, 5 ms for 14 more handshakes, and 1 ms for the two rounds. The window
then takes 14 ms to open, while the same thread encodes and sends the first append. On Zen 3, only 2 to 6 of the 32 cores are idle from 40 ms on. The resumers
spend 25% of their time in OpenSSL, 10% in the lab's switches, 9% in page faults and 7% in the lab's checks, and the nodes 26% in OpenSSL and 17% in the switches.
Four runs with the same code there gave medians from 5.1 to 7.5, so no small gain can be shown.

| Tried | Result |
|---|---|
| Workers from 40% of a core, in place of 75% | Medians of 7.2 and 7.0, against 7.5 and 5.4 |
| Pieces of up to 256 KiB whatever the window | 6.3 and 5.7 against the same, and others' worst 5 s were 2.5 and 2.7 against 2.2 and 1.8 |
| Another library's cipher where there is no AVX-512 | IPsec-MB's AVX2 code ran at 4.1 GB/s, libgcrypt at 4.1 and OpenSSL at 3.9, all on Zen 5 |
| Prefetching the arena ahead of the cipher | 8 to 15 GB/s against 11. A node that only streams spends 94% of its time in the cipher and the kernel |
| storm-busy: short time slices for our threads | Resume p99 of 1.26 and 1.25, against 1.24 and 1.25, in a smaller storm |
| storm-busy: a stream's first window of 256 KiB | 1.33, 1.38, 1.33 and 1.33, against 1.44, 1.33, 1.28 and 1.46. It would overflow a shallow buffer |
| storm-busy: no allowance for a late thread in writes | 1.45, 1.30, 1.37 and 1.35, against the same |

In storm-busy a stream runs at the link's rate after its first 0.3 s. It loses about 80 ms before the takeover, and 100 ms while its window opens beside the first append.
