# Who waits for whom in a crowd

**Handshakes now take turns at a node, so others' reads fall from about 190 to 30 ms. A new process no longer waits for holders that have never answered it, which takes about 100 ms off the resumes' p99.**
What is left of that p99 is processor time, and no change that we tried brings it near the aim of 250 ms.

All figures are measured with TLS, on storm-crowd cut to 3 s. Those in tables are from 32 quiet virtual cores of an EPYC, in one build with switches, in turn, with seeds 501, 503 and 505.
No run had a violation or a failed call. Runs of one variant differ by up to a quarter. The commits "Trial: ..." that follow "Keep reflection out of a resume" have the switches and the programs.

## The problem

[The profile](../../runs/crowd-after-handshakes.md) was flat, and we had taken the crowd for short of processor time from end to end. A timeline showed otherwise. On a Xeon, nine resumes in ten had ended
after 349 ms, and the last after 484, with all but a few cores idle meanwhile. Traces of the slowest showed two things.

- **Nodes had up to 300 ms of handshakes queued,** in the order of their arrival. Every working session's read waited in that queue at eight nodes.
- **A takeover ends with the eight quickest slots,** of which only six or seven have fragments. The reader took the rest from the lowest of the *mute* slots, which have never answered it. It cannot tell a dead one from one that is busy.
  It then waited for a timeout that its handshakes had inflated to 300 ms, although other holders had answered meanwhile. Writes did the same.

## What each change gains

| | Resumes' p99, ms | Their median | Others' reads, p99 of the worst 5 s |
|---|---|---|---|
| Before | 596, 605, 572 | 453, 432, 401 | 253, 179, 191 |
| **A piece for a mute holder is late at once** | 540, 486, 437 | 449, 423, 372 | 195, 148, 119 |
| **And handshakes take turns,** here with every request traced | 679, 620, 434 | 564, 528, 380 | **40, 37, 33** |

**Mute holders.** A reader or writer that lacks answering holders now asks all the mute ones. A request to a node that is not connected yet stays in the process, and is withdrawn once others have served it.
So it costs bytes only if several connect at once: a crowd's clients received a tenth more. The traces of these runs showed that a write still waited for its timer if the mute slots had come to seem silent. It now asks those too, for their first second.

**Turns.** [They were tried before](crowds.md#what-was-tried), and removed because others' reads gained little. Clients then computed half as much again, and reads also waited for their own cores (reasoned). In the runs above both steps of a handshake
waited for a turn, and so each connection stood in the queue twice. Now only the first does. That is the dear one, and the second brings the promise.

A handshake waits for at most 0.5 s. Without that limit, a node that is saturated with requests would make all handshakes eight times as slow (reasoned). On a machine with ten runnable threads for each core, the slowest of 1,460 creates
took 14, 17, 28 and over 30 s with turns and no limit, and 11 and 16 s without turns. The load varied too much to say more.

Two smaller ones:

- **No reflection.** A resume discarded a mark's unknown fields, which made Protocol Buffers build its descriptors: 0.4 ms of every new process, in a profile.
- **No wait for the ticket on a path of 10 ms or more.** The vote among bare seeds waited a round trip for it. With far-singles' 36 ms, six of 18 takeovers took over 250 ms before, and one after (one run each, on a busy machine).

## What was tried, and is not kept

Each row adds one thing to the first. That is the last row above, untraced and with more patience: a wait of 16 ms for the ticket, no further scouts, and a second poll of 12 seeds in place of 32.

| | Resumes' p99, ms | Their median | A client's processor time, ms | |
|---|---|---|---|---|
| More patience | 565, 559, 527 | 453, 424, 429 | 21.9, 21.4, 19.7 | It saves under one full handshake, and a frozen first seed holds its client up for longer |
| Handshakes 50 ms behind the pieces | 651, 620, 540 | 537, 494, 441 | 22.2, 22.0, 19.9 | The longest chains begin last |
| Time slices of 20 ms for new clients | 591, 520, 452 | 485, 428, 386 | 21.2, 20.9, 19.2 | Within the noise |
| `SCHED_BATCH` for them | 498, 609, 390 | 403, 499, 306 | 19.5, 21.3, 17.9 | Perhaps a tenth. But a lone resume on a busy host would wait for a core at every reply (reasoned) |
| New clients sleep 1.5 ms to gather replies | 642, 611, 494 | 517, 515, 400 | 23.5, 23.8, 20.8 | Dearer |
| Slices of 0.3 ms for nodes and working clients | 691, 651, 590 | 572, 532, 458 | 22.4, 22.2, 20.4 | Worse, and others' reads gain nothing |
| Nodes at nice -6 | 586, 546, 480 | 475, 408, 388 | 20.8, 20.0, 17.9 | Others' reads took 75, 53 and 45 ms |
| Seeds with the cluster's id | 539, 521, 451 | 418, 433, 372 | 19.6, 20.9, 18.5 | Users have this. The lab's seeds stay bare |
| No key exchange in short handshakes (insecure) | 509, 574, 475 | 432, 459, 373 | 19.2, 20.4, 17.5 | The most that any faster cryptography could gain |
| `--max-k 3` | **375, 404, 363** | 299, 326, 322 | 16.3, 17.0, 15.3 | A critical byte takes 2.33 bytes in place of 1.5 |

The rest is reasoned.

- **Three data fragments by default.** A session's size is unknown when its first extent is placed, and an idle one never rolls. A narrow first extent for all would give every larger session ten more holders to dial.
  So a cluster of small sessions should be founded with `--max-k 3`. An option for each session needs S7 mended first, and was not built.
- **A node that forwards a client's requests** over its own connections. It saves the handshakes, but each exchange and each byte is handled twice more. That makes about 33 ms for each resume where we have 45, as with `--max-k 3` or
  [lending](lent-connections.md). It helps only while a node's 512 connections cover the cluster, and its failure would look like that of every holder.
- **AWS-LC.** Debian 12 has no package of it, and `tools/setup` fetches only Debian's. The row without key exchanges shows that it would not change the p99 by more than the noise. It remains the way to delete our own handshake.
- **Tickets under a secret that the nodes renew and never store** would make the key exchanges needless, and keep forward secrecy beyond some minutes. That gains a tenth at most, for more security code of our own.
- **Letting the holders that are seeds vote on the cluster** saves two connections only where the seeds are most of the cluster.

## What remains

The final code ran in turn with `39d4699b` on the same kind of machine, each on its own lab, by `bench/suite/play.py storm-crowd` with seeds 701 to 703. No run had a violation or a failed call.

| ms | `39d4699b` | Now | The floor | Aim |
|---|---|---|---|--:|
| storm-crowd: the resumes' p99 | 692, 717, 714 | **368, 474, 516** | 132, 134, 139 | 250 |
| their median | 541, 584, 567 | 340, 425, 455 | 100, 100, 95 | |
| others' reads, p99 of the worst 5 s | 232, 284, 250 | 22, 26, 35 | | 60 |
| storm-mixed, cut to 3 s: the slowest tiny resume | | **71, 65, 69** | Not measured | 40 |
| A new process resumes 8 MiB; medians of 7 | | **14.0, 13.9, 15.7** | 5.4, 5.2, 4.5 | 12 |

The crowd's floor is `trial/floor.cc`. It has 272 processes on the same links, with a resume's dials, an exchange of P-256 on each, five rounds, and about its bytes under AES-GCM. Without the cryptography its p99 was 74, 79 and 79 ms.
It has no certificates, coding, etcd or working sessions, and knows which nodes are dead. So **the aim is above the floor, and we take three to four times as long as that.** The lone resume's floor is bare TCP without key exchanges.

A resume takes about 21 ms of processor time in its client, 17 in the nodes, and 7 elsewhere. For 272 resumes that is 380 ms of 32 cores that are never idle. Even with three data fragments it is 270.
