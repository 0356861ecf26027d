# Where a crowd's time goes after the lean handshakes

**A crowd's p99 fell from about 800 to 540 ms, and a new process resumes 8 MiB in 15 ms in place of 25. The aims of 250 and 12 ms are missed.** About half of what is left is the kernel's.

The new build has the [lean handshakes](../decisions/network/lean-handshakes.md) and [fewer messages](../decisions/network/fewer-messages.md). It ran in turn with `39d4699b`, on its own lab, with TLS, on 32 virtual cores of an EPYC (measured).
Each run had a seed of its own. None had a violation or a failed call. The hypervisor took under 0.5% of the cores, but 4.6% and 1.3% in the third pair.

| | `39d4699b` | Now | Aim |
|---|---|---|--:|
| storm-crowd, shortened to 8 s: the resumes' p99, ms | 798, 656, 834 | **489, 572, 538** | 250 |
| their median | 616, 583, 645 | 383, 400, 435 | |
| others' reads, p99 of the worst 5 s | 349, 303, 331 | **176, 185, 206** | 60 |
| processor ms for each resume: its client | 33.8, 32.0, 34.6 | 19.6, 19.2, 20.2 | |
| the nodes | 23.0, 21.5, 22.8 | 15.1, 15.2, 15.7 | |
| other clients, etcd and the lab | 11.5, 9.2, 9.8 | 8.7, 8.7, 9.3 | |
| A new process resumes 8 MiB, ms; medians of 9 | 20.0, 24.7, 26.2 | **16.8, 13.3, 15.2** | 12 |
| bare TCP beside it | 4.7, 3.7, 5.3 | 4.4, 4.0, 4.3 | |

With the cores 85% busy, 250 ms leave 25 ms for each of 272 resumes. They take 44, of which 9 are not the resume's own. So clients and nodes together must go from 35 to about 16. [Without any TLS](../decisions/network/lent-connections.md) they take 22.

## The profile

Two further runs, one for each column, were sampled with call stacks for 0.7 s around the storm. That adds a fifth to a third, so trust the shares. The nodes' column includes their other work.

| Processor ms for each resume | Its client | The nodes |
|---|--:|--:|
| The kernel | 11.9 | 9.4 |
| of that, receiving packets, which includes the lab's switches | 3.3 | 4.8 |
| `epoll_wait` and `epoll_ctl` | 2.1 | 0.6 |
| page faults and `mprotect` | 2.1 | 0.2 |
| `socket`, `setsockopt`, `connect` and `accept4` | 0.8 | 0.1 |
| system calls that the stacks did not name, probably `sendmsg` and `recvmsg` | 2.5 | 3.0 |
| Our own code, with the cipher for the bytes | 4.6 | 4.8 |
| libcrypto and libssl | 3.1 | 3.1 |
| libc, much of it `malloc` | 2.7 | 2.0 |
| Protocol Buffers, the C++ library and the loader | 1.4 | 0.7 |

No function of ours has more than 0.4 ms. Page faults cost several times as much here as in [a process by itself](../decisions/network/lean-handshakes.md#the-rest-of-a-new-clients-price), so they deserve a second look.

**What to try next** (reasoned): AWS-LC, for 2 to 3 ms. Then fewer connections, since nearly every row grows with their number: three data fragments for small sessions, and no vote among seeds that carry the cluster's id. Lent connections would save 9 ms, at the price that their entry names.

## To repeat it

```sh
bench/suite/play.py storm-crowd
bench/roofline/run.py --only cold --rounds 9
```
