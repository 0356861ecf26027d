# The hot base: relays by lanes

**Holders that meet a crowd send it to relays, which form a tree of teams.** 420 forks then read the same GiB in 1.0 s at p99, with three of 24 racks dead (simulated, one seed). That is
2.9 times one fork's wire time, and the median is 2.1 times. [The documentation](../../../docs/internals/forks.md#f8) has the rules.

## What lost

- **No relays.** By bytes alone, the busiest holder of 4,000 forks takes 335 times one fork's wire time for 512 MiB, and 46 times for 4 GiB.
- **Two tiers that cache each slot's fragments,** which was the first plan. By bytes alone that gives 4.0 and 2.6 times, before any processor time.
- **A relay for each whole block.** Forks read in step, so a whole team would wait for one node at a time. A lane of every block keeps all eight busy.
- **One request that both loads and delivers.** Flow control would take a relay's wait for a queue, and shrink its window.
- **Counting a base's forks in etcd.** That costs reads, and a base with many idle forks would send each lone resume through the whole tree.

## What the fleet simulator showed

| 420 forks of 1 GiB, 25 Gbit/s | p50, ms | p99, ms |
|---|--:|--:|
| One Load for each block, and a hint from one holder in four | 1,822 | 2,024 |
| Loads of 8 MiB, four slots listed, and queued reads that switch to relays | 812 | 1,157 |
| The same, with hints that reach a process before its first read | 705 | 1,013 |
| One fork alone | 401 | |
| One fork's wire time | 344 | |

With 280 forks of 4 GiB on 17 racks, p50 was 2,540 ms, p99 4,121 and the slowest 4,824. That is 1.8, 3.0 and 3.5 times one fork's wire time. The lab's ideal network, in which a rack's uplink carries the base
for each fork, takes twice that wire time. So both runs miss the workload's bound of 1.25 times the ideal, with 1.5.

3,940 forks of 512 MiB on 4,000 nodes took 839 ms at p50, 979 at p99, and 1,529 at most, with no error. The p99 is 5.7 times the wire time of 172 ms.

On 18 real nodes of one machine, 20 processes each read the same 150 MB rightly, through relays: in blocks of 2 MiB and of 20 KiB, with and without TLS, and while three racks were killed.

The simulator charges a process's messages to one thread, and a relay's are now the likely limit. A stream queues 64 MiB at once, so a hint that comes late is worth little.

## What is left

- `workloads/fleet-forks.toml` has not been run at its full size, with both 3,940 forks and 4 GiB. Every fork still lists each inherited extent at four holders, whose handshakes grow with the crowd.
- A relay that is slow but answers holds up all below it, until a load takes 5 s.
- Forks that are further apart than the caches reach fetch the base again.
- In a secure cluster, a handle on a snapshot has no pass. A relay denies it, and its process then reads that base from the holders for 30 s.
- The lab plays forks only in the simulator, since its checker does not know them.
