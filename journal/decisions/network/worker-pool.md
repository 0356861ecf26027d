# What limits a large resume on 100 Gbit/s, and how workers wait

**storm-mixed's resume of 3 GiB fell from about 740 ms to about 590, and misses its bound of 400.** The bare program, alone on the same lab's links, takes 347 to 413.
One idle worker now waits for the sockets, Zen 3 has a cipher that is twice as fast, and a client on a busy host takes on workers.

All figures are measured with TLS. "Zen 3" is 32 virtual cores without AVX-512, which ran nothing else. "Zen 5" is ten cores of a machine whose others were overloaded, so runs
there differ by a third. Storms were shortened to a few seconds and run with `--quick`. None had a violation or a failed call.

## The trace

Each piece's times were recorded, beside a profile of all cores (Zen 3, seed 7301, 743 ms).

| From, ms | Gbit/s | Busy cores | |
|---|--:|--:|---|
| 0 | 2 | 29 | The 35 smaller resumes take 13 cores, and the nodes 12. The first piece comes at 55 ms |
| 93 | 22 | 23 | |
| 186 to the end | 39 to 45 | 22 | The client takes 11 cores, and about nine holders 8.5. Of a piece's 3.7 ms, 2.1 pass in the node and 0.5 in the link's queue |

Of the client's 6.7 CPU seconds, the cipher took 1.3, spinning for a lock in the kernel 1.0, and waking threads 0.9. Of the nodes' 7.0, the cipher took 1.9, the copy
into the socket 1.0, and waking the client's threads 0.8.

Our first guesses were wrong. A lone resume of 1.5 GiB took 296 ms, and 300 without the generator's check of the blocks, and 309 with four times the read-ahead.
With nearly twice the workers it took 439, because [all of them slept in one epoll](watched-sockets.md) and queued for its lock. That spinning counted as load, and so started yet more.

## What each change gains

Each figure is one run of storm-mixed on Zen 3. The first row is from another hour, and others' work on small blocks came in between.

| | The large resume, ms | The client's CPU, s | The nodes' |
|---|---|--:|--:|
| Before | 743; 738 and 728 with other settings | 6.7 | 7.0 |
| **One idle worker polls, and the others sleep** | 610 | | |
| **and IPsec-MB's AES-GCM for 256 bits** | 584, 594 | 3.6 | 4.9 |
| and two or three connections to each holder, with twice the workers | 555, 593, 622 | 3.7 | 5.2 |
| and the polling worker spins for 100 µs | 621 | | |

**The cipher** seals from memory in 0.15 CPU s/GiB on Zen 3, and OpenSSL 3.0 in 0.29. Debian 12's IPsec-MB 1.3 lacks that code, and so do the symbols of OpenSSL 4.0 and
libgcrypt 1.12. Debian 13's has it in a static library, which `tools/setup` unpacks. The price is a download from a second release, and that a fix to the library needs a new build.

**Several connections lost.** One thread at each end moves a connection's bytes, and each holder's thread was about 80% busy, so we expected much of them. They cut the wait in the node from 1.7 ms to 0.7,
and the rate stayed at 55 to 57 Gbit/s. The commit "Give a fast stream several connections to each holder" has them. They may still pay where a network limits each flow.

## The floor

`bench/roofline/link.py` runs the bare program on the lab's links, with nothing else on the machine and no takeover. The wire needs 258 ms.

| ms for 3 GiB, by connections to each holder | 1 | 2 | 4 |
|---|---|---|---|
| With OpenSSL's cipher, in the earlier hour | 480, 531, 633 | 691, 708, 740 | 1,098, 1,333, 1,350 |
| With IPsec-MB's | 347, 409, 413 | 392, 418, 429 | 485, 487, 512 |
| with a third as much in flight | 389, 414, 415 | 459, 463, 472 | 575, 658, 828 |
| and sealed into a ring, which `vmsplice` sends without a copy | 533, 561, 584 | 464, 512, 545 | 540, 604, 631 |

More threads make the bare program slower too. The limit is probably the memory that all the lab's hosts share: the copy into a socket costs 0.27 s/GiB there (reasoned, since the guest has no counters for it).
storm-mixed now runs at 57 to 60 Gbit/s beside the bare program's 62 to 74, once the small resumes have left it the cores after 120 ms. At the bare program's best rate it would end after about 470 ms, so **400 is out of reach on this machine.**

## Workers come sooner

The pool grew by a third every 4 ms, and only if its threads were wholly busy. Linux often put two of them on one core, so a trace showed one worker for 20 ms beside a backlog.
Spare workers now cost nothing, so there are twice as many as are busy. A restore of 200 MiB on Zen 5 went from 140 ms (112 to 173) to 111 (84 to 155), in nine runs each.
On Zen 3, a similar trial showed no gain for 1.5 or 3 GiB in single runs.

## Busy hosts

Beside three spinning threads on each core, a client's thread ran for 17% of the time and waited for 81%. That never counted as busy, and random storm 119 took four times its wire time.
These are restores of 500 MiB on Zen 5 with two racks dead, as the median and range of five in turn, in ms:

| | Blocks of 2 MiB | Blocks of 519 KiB |
|---|---|---|
| Before | 1,154 (1,003 to 2,084) | 1,850 (1,252 to 2,113) |
| A starved loop takes on eight workers, and leaves even its sends to them | 729 (618 to 851) | 1,232 (784 to 2,008) |
| and a socket stays lent when nothing is due on it | 725 (622 to 925) | 887 (821 to 1,714) |
| and a late timer does not take the sockets back | 734 (578 to 836) | 872 (800 to 1,596) |
| and time in our own sockets does not count as a wait in the node | 672 (598 to 747) | 792 (646 to 1,213) |
| and workers take turns, and one always polls | 477 (344 to 664) | 597 (567 to 764) |

All were kept but the fifth, which is in flow control: it lets a reader that is short of processor time take more from the nodes, and that slows others' reads. An earlier series with blocks of 2 MiB
showed no gain from the second row. Short time slices for the loop gained nothing. What is left on the loop is a flat profile of the work for each piece.

These are whole storms on Zen 3, three seeds in turn, without and with the changes of this section and the last. The host was busy in the first two rounds: the
virtual cores waited for it for 250, 172 and 37 s without, and for 91, 289 and 1 s with. So only the gain in storm 119 is clear.

| ms | Without | With |
|---|---|---|
| Storm 119: the slowest resume | 5,134, 10,397, 8,954 | 2,321, 6,241, 3,296 |
| others' read p99 in the worst 5 s | 399, 39, 27 | 79, 206, 21 |
| slow-holders: the slowest resume | 2,924, 2,432, 1,640 | 2,470, 4,564, 1,429 |
| others' reads | 852, 1,329, 190 | 187, 682, 79 |
| storm-mixed: the large resume | 848, 634, 576 | 678, 1,102, 577 |
| the slowest middling one (bound 150) | 253, 224, 164 | 213, 337, 169 |
| the slowest tiny one (bound 100) | 185, 156, 108 | 146, 228, 106 |
| others' reads (bound 30) | 51, 33, 22 | 31, 55, 27 |
| storm-crowd: the slowest resume | 1,117, 933, 837 | 959, 1,034, 835 |
| others' reads | 606, 491, 364 | 470, 584, 364 |

Storm 119 still takes 2.5 to 4.1 times its wire time, from about 7, and **misses** its bound of 1.25. The price is threads: each of slow-holders' 96 resumes starts about nine. The processor time that they gain is
taken from the host's other work. The fleet simulator still has the older rule for starting workers.

## Also tried

Decrypting a record straight into several small places, in place of decrypting and then copying, gained nothing in a small program on Zen 5: 0.29 against 0.24 s/GiB for places of 2 KiB,
and 0.22 against 0.25 for 9 KiB. The misses of the cache cost the same either way.

## The other aims

| | shardkeep | Bare | Aim | |
|---|---|---|---|---|
| Fresh pages over used ones, by the client's CPU (Zen 3) | 1.10; 1.30 at worst | 1.14 | 1.3 | met |
| A restore on four cores, Gbit/s (Zen 5) | 48 (45 to 56) | 59 (51 to 65) | 90 | **missed** |
| with three racks dead | 49 (48 to 50) | 69 (65 to 73) | 80 | **missed** |
| A node on one core, two runs on shared cores | 17, 18 | 12, 20 | 25 | **missed** |
| on four cores, which a second node also used | 47 (44 to 51) | 61 (55 to 62) | 90 | **missed** |

The rates are with the one polling worker alone. The machine was far busier than for [the earlier figures](watched-sockets.md), so they show neither a gain nor a loss. The benchmark has since
moved that second node away, but its row was not measured again.

A read of 2 MiB cost 1.34 times the processor time of Redis's. Nothing here aims at that, and the comparison was not run again. Its profile is flat: two thirds are in the kernel, where eight holders each wake, receive and send. The copy is 13%.
