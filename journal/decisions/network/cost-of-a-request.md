# What a request costs a node

**A node pays for being woken, and hardly for the request. Nothing that we tried in our own code or its build saves more than a twentieth.** The aim was a half, which is **missed**.
So what helps is to wake fewer nodes, or each less often.

## The measurement

One client makes one call at a time, with TLS. It shares four virtual cores of an AMD EPYC with 20 to 24 nodes, so every node wakes with cold caches. The machine has no counters for instructions or misses.

| Processor µs for each call | The nodes | The client | Requests | For each request, at the nodes |
|---|--:|--:|--:|--:|
| A read of 64 KiB | 630 to 790 | 480 to 580 | 16, in 8 packets | 40 to 50 |
| An overwrite of 64 KiB | 2,400 to 2,700 | 1,100 to 1,300 | 30 | 80 to 90 |
| A resume, a read and an append on warm connections | 6,300 to 8,900 | 3,400 to 4,200 | 94 | 67 to 94 |
| The same for 2,000 sessions at once, until the first refusal (one run) | 1,000 | 660 | 59 | **17** |

The last row runs the same code, with many requests in each packet. In the read, half of the nodes' time is in the kernel, and the switch of tasks with the waking of the client alone is 23%.
The cipher is 8%, and no function of ours has more than 1.2%. A node makes about six system calls for each packet.

## What each change gains

The nodes' processor time over that of the build before, in three series on 32 quiet cores. Each figure is the median of five or seven pairs in turn. They scatter by about 0.05.

| | Read | Overwrite | Warm resume | Cold resume | |
|---|---|---|---|---|---|
| Counters by address (in both builds), the inspection's table, one allocation less for a frame, one parse less of the vote, and [fewer requests](fewer-messages.md) | 1.07, 1.00, 1.00 | 1.00, 1.03, 1.01 | 1.03, 0.96, 0.98 | 0.93, 0.94, 0.95 | kept |
| Those, and mimalloc | 1.03, 0.97, 1.03 | 0.99, 1.14, 1.00 | 1.01, 1.00, 1.03 | 1.06, 1.01, 1.01 | no |
| Those, and link-time optimisation, with `-fno-semantic-interposition` and `-fno-plt` | 0.96, 0.97, 0.89 | 0.85, 1.03, 0.95 | 0.83, 0.98, 1.01 | 0.97, 0.95, 0.91 | not yet |
| The functions that a profile saw, side by side | 0.90, 1.01, 1.04 | 1.05, 0.99, 0.96 | 0.96, 1.00, 0.95 | 0.93, 1.03, 1.01 | no |
| Optimisation from a profile | 0.94, 1.05, 1.03 | 0.96, 0.94, 1.01 | 0.95, 0.95, 0.96 | 1.10, 1.02, 1.05 | no |

The small changes of the first row were each 1% to 2% of a profile, and no gain of theirs shows, alone or together. The counters' was not measured. Link-time optimisation gains about 5% at the nodes and 4% in a client. It would suit
the released packages, but a build for the tests links hundreds of programs. Optimisation from a profile gains a client 6%, and needs a cluster during the build.

These had one series on the busy machine:

| | Read | Overwrite | Warm resume | |
|---|--:|--:|--:|---|
| Huge pages for glibc's heap | 1.04 | 0.93 | 1.01 | |
| The program's code in huge pages | 1.10 | 0.98 | 1.11 | The nodes no longer share it |
| jemalloc, and with huge pages | 1.03; 0.99 | 0.83; 0.86 | 0.95; 0.86 | A program with it hangs under libfaketime. Huge pages add 7 MB |
| tcmalloc | 0.98 | 1.01 | 0.94 | |
| mimalloc | 0.98 | 0.88 | 0.94 | The quiet series did not repeat this |

**Wrong guesses.** The allocator has a tenth of the profile, so we expected that much from a better one. Its samples are probably the first touch of memory that any allocator would have to touch. The samples also gather at the first
instructions after a wake-up, so we expected much from fewer pages of code. Neither the order of functions nor a profile bore that out.

Not built, since each is under 2% of the profile:

- Waiting without one `epoll_ctl` for each packet. Asio has no public way to it, so the loop would need an epoll of its own.
- Not reading the thread's processor time after each event. Clients no longer do. A node needs it for its longest turn.
- Arenas for protobuf, and one node for both trees of `FreeSpace`.

## What is left

A single read needs a majority's word (R10), so it wakes eight nodes however it is coded. A write wakes ten and then fifteen. A cold resume wakes each holder about seven times, of which three are for its connection (reasoned).
Narrower extents for small sessions would cut all three.

So single calls of 64 KiB and reads of 2 MiB are no cheaper than before, and their bounds beside Mooncake and Redis should still be missed. The comparison was not run again. [The storms](../../runs/where-the-time-goes.md) were, in part.
Why storm-mixed's large stream takes twice as long as bare TCP was not traced. [An earlier trace](worker-pool.md) found that the small resumes have the cores for its first 120 ms, and that the bare program too needs 347 to 413 ms with a cipher.

`trial/ab.py` and `trial/layout.sh` of the commit "Programs that compare what calls cost in several builds" repeat the series.
