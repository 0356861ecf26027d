# One session at 100 Gbit: workers wait for busy sockets

**While large replies are due, a connection's reader is lent to the workers, which wait for the socket themselves.** Writes stay jobs,
and the core stays on one thread. Four cores then restore about a fifth faster. The aim of 90 Gbit/s is **missed**, with 60 to 77
where the bare program reached 93 to 99. With three racks dead it is 57 to 64, against 64 to 83.

**Problem.** One core read near the floor, and four only twice as fast. [Each read was a job](threads.md), so a connection stood still after
every piece until the loop had parsed the next header, and the loop was often inside a job of its own.

All figures are measured with TLS by `bench/roofline`, in turn. "Zen 5" is ten cores of a virtual machine whose other cores were compiling,
where runs differ by a fifth. "Zen 3" is 32 quiet cores without AVX-512.

## The design

| Option | |
|---|---|
| An event loop for each thread, which owns some connections | Not built. Every row needs all eight holders, so the thread with three connections sets the pace, and a small call on a connection of another thread always pays two hops (reasoned) |
| All threads run the one loop, under a lock that they release for work on bytes | Not built. It has no hand-overs, but callbacks would move between threads, and the core's data between caches |
| Longer jobs | Not built. On a full link a socket is drained after every few packets, and each wait would still pass through the loop |
| **One epoll for all workers, with one-shot events** | Kept. A free worker takes whichever socket is ready, and an idle process has neither the epoll nor the threads |

Three details mattered.

- **Requests ride with the reader.** A `sendmsg` would sleep on the socket's lock during a worker's `recvmsg`, so the worker sends them between steps.
- **The loop helps only when it has no event and no worker sleeps.** It used to take a job between any two events.
- **After a stall the loop takes its sockets back,** so that replies go ahead of overdue timers. The first version ended that pause with a timer.
  Under ThreadSanitizer this timer was always late itself, which renewed the pause, so an overloaded loop never lent a socket. A test caught it.

## What each change gains

| Gbit/s, three runs | Before | After | Bare |
|---|---|---|---|
| Watched sockets alone, four cores of Zen 5 | 51, 56, 53 | 50 (under a profiler), 61, 60 | 69, 75, 83 |
| With prefetching and the free loop, four cores of Zen 5 | 46, 59, 58 | 72, 61, 63 | 68, 85, 76 |
| The same on two cores | 46, 40, 29 | 39, 45, 39 | 57, 67, 60 |
| The same on one | 26, 33, 25 | 27, 27, 24 | 28, 37, 29 |
| The same on four cores of Zen 3 | 38, 38, 36 | 48, 42, 45 | 42, 45, 52 |
| with three racks dead | 34, 34, 36 | 34, 38, 37 | 43, 46, 45 |
| writing | 19, 20, 20 | 19, 20, 19 | 22, 25, 28 |

| CPU s/GiB of one pass, Zen 5 | Before | After |
|---|---|---|
| Sealing from memory, with hints 8 KiB ahead in steps of 3 KiB. Steps of 768 bytes gave 0.080 | 0.092 to 0.096 | 0.068 to 0.071 |
| Opening into memory and checksumming, likewise | 0.093 to 0.096 | 0.083 to 0.090 |
| Decoding 3 of 8 from a cache, once the kernel's sums stay in registers | 0.044 to 0.061 | 0.024 to 0.028 |
| The same from memory. It was a fifth worse until the kernel prefetched only half as far | 0.069 to 0.078 | 0.071 to 0.079 |

| Tried on Zen 3, four cores | Healthy | Three racks dead | |
|---|---|---|---|
| Watched sockets | 48, 42, 45 | 34, 38, 37 | |
| and requests wait until half of the window is free | 44, 46, 50 | 38, 40, 42 | Not kept. It halves the sends, which are 8% of the client, but would idle a link that is the limit (reasoned) |
| and steps of 1 MiB for 500 KiB, and requests left to a socket's next step | 49, 50, 46 | 41, 43, 41 | Kept |
| or `SO_RCVLOWAT`, for one wake-up a piece | 51, 43, 46 | 40, 42, 41 | Dropped |
| or no hedge within 10 ms, and the load measured every 1 ms | 53, 40, 47 | 42, 40, 39 | Dropped |

## The lab was the limit of storm-mixed

We expected the threads to show in storm-mixed, and they did not. On Zen 3 a lone resume of 1.5 GiB took 569 to 595 ms with the old code and with six
variants of the new, while 72% of the machine was idle. The load generator's check of the blocks took one whole core. GCC moves a vector of 64 bytes through memory
unless it has AVX-512, so the check cost 0.29 s/GiB, which is 30 Gbit/s. With two vectors of 32 bytes it costs 0.045, for the same bytes. **That is a gain of the
instrument, and a comparison with an older checkout's lab includes it.**

On Zen 5 the generator made one trip to the client's thread for each block, which gave 35 Gbit/s. Taking the ready blocks along gave about 50 on ten cores.

With that check in both, storm-mixed shows **no clear gain**, and misses its bounds. These are three seeds on Zen 3, shortened to 5 s, before flow control was rewritten. The host
grew busier from run to run. What limits the large resume was [traced later](worker-pool.md).

| ms | Before | With watched sockets and convoys | Bound |
|---|---|---|---|
| The large resume | 869, 870, 1,071 | 666, 919, 1,085 | 400 |
| Others' read p99 in the worst 5 s | 8, 9, 17 | 9, 10, 30 | 30 |

## A node

Its writes are still jobs. Twelve readers took distinct bytes from one node. These are medians of three, in Gbit/s. On one core the bare server is the slower, so it is no true floor there.

| | One core | Bare | Four cores | Bare |
|---|---|---|---|---|
| Zen 5 | 23, or 26 for a wholly busy core | 17 | 45; in two later runs 66 and 69 | 84 |
| Zen 3 | 12.5 | 11.1 | 36 | 41 |

## A cipher of our own lost

Without AVX-512 the cipher is OpenSSL's, and is about half of a client's time. "Use VAES for AES-GCM on processors without AVX-512" (1c6b8298) has AES-128-GCM in 300 lines of
intrinsics, which agreed with OpenSSL on every length. It was removed, because a cipher belongs in a well-kept library. These ran on Zen 5, and none on Zen 3.

| Sealing from memory | CPU s/GiB |
|---|---|
| OpenSSL 3.0 | 0.24 to 0.34 |
| IPsec-MB 1.3, its code for AVX2 | 0.27 to 0.31 |
| Ours | 0.12 to 0.13 |

IPsec-MB's newer sources have `aes_gcm_enc_128_update_vaes_avx2`, which the notes of releases up to 1.4 do not mention. With such a release the gain should be a few lines in `io/crypto/aead.cc`.

## What is left

- **A healthy cluster decodes a third to four fifths of its rows.** A holder that waits 2 ms for a core loses a hedge, and is avoided for 16 times as long. Decoding
  one fragment costs nearly as much as three, since the other seven must come from memory: about a sixth of the client's time.
- A client that decodes nothing spends 41% of its time in the cipher and the checksum, 37% in `recvmsg` and 8% in `sendmsg`.
- A node spends twice the bare program's time on a byte written. The profile is flat: wake-ups, and code that has left the cache.
