# What a cold start costs

**A new client makes one full handshake and one lookup, and fresh memory gets huge pages.** A cold resume of 8 MiB takes a tenth to a fifth less time and processor time than
with 0.2.0. The aims were 12 ms and a half, so both are **missed**. The short handshake of our own that is described here has since [been removed](crowds.md#what-was-tried).

| Medians of 15 in turn, in two series: ms, and CPU ms at both ends | first | second |
|---|---|---|
| `8134435` | 21.5, 42 | 27.9, 61 |
| With our own short handshake | 14.9, 28 | 21.0, 43 |
| **With OpenSSL's** | 17.5, 34 | 25.2, 52 |

On 32 quiet cores without AVX-512, it takes 19.0 ms and 39 of CPU, where the bare program takes 3.8 and 14 with no key exchange. Of 17 ms in the first series, 3 start OpenSSL, 4 reach a seed and look the
session up, 4 reach the holders and take over, and 6 read. A program that only starts OpenSSL and makes those handshakes needs 5 ms of its thread.

The figures below are measured with TLS, in turn with `8134435`, on ten cores that ran nothing else. The machine's other cores were overloaded, which
slows these too. Each resume is a new process with bare seeds, and its time includes `connect`. None has the later changes to windows or small blocks.

## Where the time went

A wrapper around the library calls of one resume, in ms of the client's thread:

| | before | after |
|---|--:|--:|
| OpenSSL starts, makes a context and reads `ca.pem`, once in a process | 3.6 | 3.7 |
| Full handshakes, with six seeds and then with one | 6.1 | 1.6 |
| Short handshakes, ten and then eighteen | 3.1 | 3.6 |
| Intel's library fills its table of functions | 0.7 | 0 |
| `sendmsg`, 219 calls in the resume and an append of 2 MiB | 6.1 | unchanged |

We had expected waits for dead seeds and for a roll. But the client's thread is busy nearly all the time. Three racks and a frozen node leave eleven of fifteen
slots, so no first append waits for a roll: in three simulated crowds none did. The rest of the profile is flat.

## Each change by itself

| | gain | |
|---|---|---|
| Other connections wait for the first one's ticket, which now comes inside its handshake | Five full handshakes of 0.9 ms become short ones: 3 ms at the client, reasoned from the table | kept |
| Our own short handshake | From 0.31 to 0.20 ms at a cold client, so 1.8 ms of a resume. In a loop it takes 0.10 ms at each end, of which X25519 is 0.07 | kept |
| Both of those | The client's processor time until fenced from 17.3 to 14.2 ms. The nodes', with the read and an append, from 38 to 32 (medians of 11) | |
| Calling the cipher without the table | 14.2 to 13.1 ms, and 96 page faults | kept |
| Counting a wait for the ticket from the handshake before it | Full handshakes of a crowd of 272: 1,588 at first, 1,271 with waits that all began at the dial, and then 373. Nodes had gained a higher priority meanwhile | kept |
| While no scout has answered, more scouts in place of more lookups | Repeated requests to gateways in that crowd from 1,398 to 62 | kept |
| A second ping measures a scout's round trip | Up to 6 ms for a client whose first seed is dead (reasoned) | kept |

**Why our own handshake.** OpenSSL 3.0 spends most of a resumed handshake in looking up algorithms, and has no setting against that. Ours is the standard's
`psk_dhe_ke` in one fixed layout, so it keeps the fresh key exchange and has no parser. A test has OpenSSL serve it and compares the keys. That passes with OpenSSL 3.6
too, where the exchange is X25519MLKEM768. It costs some 400 lines that no outside cryptographer has seen. Nodes with keys of their own pay one more round trip, and
FIPS mode has only full handshakes. The gain is a tenth of a small resume: if that is not worth the risk, the gate works with OpenSSL's tickets too.

Not built:

- One key share for all of a client's connections would save 0.04 ms each, and tie their secrecy together.
- Early data would save a round trip, but has no forward secrecy and can be replayed.
- Starting OpenSSL when the library is loaded only moves its 3.7 ms. An application gets the same by calling `connect` before it has to resume.
- The second connection after 50 ms stays. It now costs the client about 0.3 ms for each holder, and keeps votes from waiting behind a stream.
- An owner's `restore` still waits for one confirmation before its first Get, which took 0.4 ms.

## The crowd

[Later runs](crowds.md) were on 32 cores. storm-crowd is short of processor time from end to end. On ten cores its p99 fell from 2.6 to 2.1 s (one run each, cut short and profiled).
With every group cut to 10/32, which makes about 87 resumes, seeds 1, 2 and 3 gave:

| ms | `8134435` | these changes, and the nodes' new scheduler | bound |
|---|---|---|--:|
| resume, p99 | 718, 1,040, 895 | 474, 605, 628 | 350 |
| resume, p50 | 493, 756, 625 | 323, 422, 396 | |
| others' reads in the worst 5 s, p99 | 142, 322, 377 | 72, 203, 122 | 80 |

So **its bounds are missed**. What is left is fifteen connections and a hundred messages for each client. Only a narrower extent for small sessions would change that.

## Fresh memory

A restore of 512 MiB, five to ten runs of each in a row:

| | ms | client's CPU, ms |
|---|--:|--:|
| Into used pages (median) | 108 | 249 |
| Into fresh pages, as it was | 187 to 282 | 594 to 681 |
| **Asking for huge pages** | 95 to 107, but 518 and 161 at first | 244 to 309, but 1,873 and 585 |
| That, and threads that fault the pages in ahead | 110 to 164 | 231 to 307 |

The slow runs are not noise. This virtual machine gives free huge pages back to its host after two seconds, and getting one again takes up to 5 ms in place of 0.1.
Small pages come from scraps that it has kept. Between other work, the median was 153 ms in one series and 638 in another, whose worst was 1,408, beside 326 without
huge pages. So **the aim of 1.3 is met where the machine owns its memory, and on such a guest the advice can lose.** The threads were meant to hide that, but took 439 to 577 ms
in such a series. They are in the commit "Fault fresh pages in ahead of the read that fills them".

## Python and `get`

Each block of a Python stream made an `eventfd`, a trip to the client's thread and a `poll`. It now takes blocks that are ready without those. `bench/python/reads.py` reads 256 MiB in turn with C++.
These are the medians of nine ratios, and the aim is 1.15:

| | `restore` | `read_batch` | a stream of `bytes` | with `copy=False` | and asyncio | `get` |
|---|--:|--:|--:|--:|--:|--:|
| blocks of 2 MiB | 1.03 | 1.02 | **1.48** | 0.99 | 1.12 | **1.24** |
| blocks of 64 KiB | 0.98 | 1.08 | **1.41** | 0.99 | 1.08 | 1.11 |
| blocks of 16 KiB | 1.03 | **1.27** | **1.55** | **1.20** | **1.45** | **1.22** |

Three things were made cheaper, each measured for 16,384 blocks:

- The binding checks a batch's buffers, where Python took 6.3 ms to make a view of each.
- It also makes the descriptions, where Python took at least 2.8 ms.
- A stream asked the kernel for the process's id up to four times for each block, to notice a fork. With the id kept in a page that a fork wipes, Python's thread took 22 ms in place of 42, and 19 in place of 28 if it copies (one run each).

What is left with small blocks is about 1 µs for the objects of each, beside 2.5 µs for all of C++'s work on it. A stream that yields `bytes` copies every block, which C++ does not. Reading into `bytes` that are made ahead was
rejected by reasoning: they would be fresh memory for each stream, and a timeout would end the stream. `get` takes about 6 ms longer to start, mostly in linking the libraries that a node needs.

## Small blocks beside Redis and Mooncake

`tools/lab compare` now has blocks of 64 KiB, with one call in flight for each client. One pass, without TLS:

| | writes, GiB/s | CPU s/GiB | reads, GiB/s | CPU s/GiB |
|---|--:|--:|--:|--:|
| shardkeep | 0.17 | 47.8 | 0.50 | 16.3 |
| Redis, at its best | 0.99 | 6.9 | 4.85 | 1.5 |
| Mooncake | 0.30 | 33.4 | 1.05 | 9.4 |

**All four aims are missed by far.** A single small read is eight Gets and a majority's confirmation, where Redis has one exchange. Only batches and streams can share those messages.

## Two tests that raced

A first form of the scouts always sent a second ping, which changed the simulator's draws. Three tests then failed, and their traces showed the documented answers.
`FloodedLink` had held an answer from its own set-up, so the holder's ten seconds began too early. In `EndedSuccessor`, the owner's reservation overtook the resume.
Both now fix the order that they had assumed, with the same assertions.
