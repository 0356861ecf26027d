# The fleet simulator

**`lab/fleet` runs the production core with sizes in place of bytes, on the real runs' own generator, and charges what TLS was measured to cost.** Its median resume agrees
with real ones within 20%, on up to 200 machines. It is too kind to tails and to the length of repair, by up to a factor of two.

## Making it fit

fleet.toml has 68 million blocks, 700 million fragments, and 3 million calls a second before any fault.
The [correctness simulator](simulator.md) has one thread and real bytes, so lab/fleet is a second world
around the same core.

| problem | answer |
|---|---|
| 170 TiB of fragments | buffers are sizes, and a checksum is a length: linked in place of `coding/` and the pool |
| the index alone would be 28 GB | a store of its own, which works preloaded records out when asked. It implements `Storage`, as the real one does. (At first its header hid the real one by include order, so the store's users were compiled twice) |
| some 60 nodes cache each manifest: 60 GB | they share one copy (`core/manifests/share.h`) |
| hours of CPU | racks in shards, which run side by side for one network latency at a time. A seed gives the same result on any number of threads |
| 8 million calls in the report | a sample of the reads and appends |

The latency between racks was raised from 100 to 250 µs, which took a calm second from 6.2 s to 4.6, and flatters ratios of read latencies.
mimalloc and tcmalloc changed nothing. The costs are from the measured [transport](../network/transport.md) and [etcd client](../membership/etcd-client.md).

It shares the real runs' drivers through a `Backend`, after a copy of its own had drifted. The public client owns a thread and real bytes,
and a shared history could not take 3 million calls a second. The store is behind an interface, because a template parameter would spread
through the core, and the real index needs 28 GB. With both, 100 nodes took 24.4 s of CPU against 23.4.

Drops are not modelled, because any model of them at the level of messages would be fitted to one workload. A busy host was first to give
a process one slice in three. But beside two spinning threads, a real one waited 0.07 ms at the median and 3.6 to 8.2 at p99, so the
model runs it at once and charges it a rare wait.

## Agreement on slow links

Simulated with seeds 1 to 3 / measured at `fdd2ae1`, mostly in one run. Bold is where they clearly differ.

| workload | takes | resume p99 over wire | whole state over wire | others' reads, worst 5 s |
|---|--:|--:|--:|--:|
| storm | 9 to 13 s | 1.10 to 1.30 / 0.96 to 1.17 | 1.11 to 1.20 / 0.80 to 1.15 | 2.8 to 3.6x / 2.7 to 4.8x |
| storm-kv | 3 s | 1.12 to 1.23 / 1.05 to 1.19 | the same | 7.4 to 9.8x / 8 to 11x |
| storm-priorities | 3 to 5 s | as storm-kv, since nothing is marked | | |
| storm-fast | 3 to 5 s | **1.25 to 1.31 / 1.48 to 1.58** | 1.21 to 1.23 / 1.05 to 1.25 | 2.5 to 2.6x / 2.1 to 2.4x |
| storm-shallow | 5 to 6 s | 1.07 to 1.09 / 1.19 | 1.01 to 1.06 / 1.16 | 3.2 to 3.8x / |
| storm-busy | 5 to 7 s | 1.13 to 1.23 / 1.19 | **1.07 to 1.10 / 1.39** | 3.1 to 5.1x / 4x |
| storm-far | 10 to 13 s | 1.84 to 1.97 / | 2.2 to 2.5 / | 2.6 to 5.5x / |
| storm-late | 11 to 13 s | 0.93 to 1.19 / 1.10 | 1.7 to 3.0 / 1.9 | **3 to 23x / 42x** |
| trace | 6 to 8 s | **1.8 to 3.5 / 6.0** | 1.21 to 1.33 / 1.10 | |
| power-fast | 4 to 5 s | 1.13 to 1.42 / 1.4 | | during repair, 2.3 to 2.7x / 2.9x |

It misses appends behind a shallow buffer (45 to 54 ms against 245 measured), and the collapse of 0.1.0's reads under a new delay. It foresaw the gain
of a connection for each class: others' worst 5 s fell from 142–178 ms to 24–29 simulated, and from 174–237 to 44–48 measured.

## Calibration

Where the processor decides, the model had resumes at half of their real time, and the aim was 25%. It lacked a client's threads, repair's
share of a node, shared cores, the cost and the limit of connections, and a thread's occasional wait.

No one set of costs fits both a lab whose switches run on the senders' cores and machines behind a tunnel, and neither is the customer's fleet. So there are three.
The usual ones, in `lab/fleet/costs.h`, come from [micro-benchmarks](#making-it-fit) and give each process its own cores. The two in `lab/fleet/costs/` were
**fitted by trial and error**, in eight attempts for one and two for the other, to the runs marked *fitted* below. Only the other runs test them.

Each cell is measured / simulated, in ms unless it says otherwise, and is of one run. Bold is more than 25% off. The simulator ran the code of `a4cbb0d`.

One idle machine with fast links, under `--costs lab/fleet/costs/one-machine.toml`. The fitted runs are of `fd40f1d`, and the others of `e9470a4`.

| | storm-fast 1, fitted | storm-fast 2, fitted | power-fast 1, fitted | storm-fast 11 | storm-fast 12 |
|---|--:|--:|--:|--:|--:|
| Resume p50 | 113 / 105 | 86 / 100 | 188 / 200 | | |
| Resume p99 | 372 / 316 | 312 / 305 | 219 / 205 | 379 / 310 | 338 / 315 |
| Full state p99 | 1,835 / 1,675 | 1,847 / 1,653 | | 1.34 / 1.13 of wire | 1.29 / 1.20 of wire |
| Repair ended, s | | 9.3 / 7.5 | 7.2 / 6.3 | | |
| Read p50 before | 2.2 / 2.4 | **1.9 / 2.4** | 3.1 / 3.0 | | |
| Read p99 before | 5.9 / 5.4 | 5.0 / 5.3 | 7.2 / 6.2 | 7.3 / 5.5 | 5.7 / 5.5 |
| Append p99 before | 12.6 / 11.9 | 10.5 / 11.2 | **14.3 / 10.7** | 12.0 / 11.8 | 12.6 / 12.0 |
| Read p99 during repair | | **9.0 / 5.6** | **16.6 / 10.5** | | |
| Read p99 in the worst 5 s | **13.1 / 6.2** | **15.7 / 7.5** | **20.0 / 11.4** | **13.0 / 6.6** | **14.5 / 7.8** |

[20 machines](../../runs/real-fleet.md#20-machines), under `--costs lab/fleet/costs/virtual-machines.toml` and with uplinks of 2,500 Mbit:

| | one rack lost, fitted | three racks lost |
|---|--:|--:|
| Resume p50 | 1,841 / 1,932 | 9,464 / 8,740 |
| Resume p99 | 2,642 / 2,155 | 13,180 / 10,710 |
| Full state p50 | 2,504 / 2,406 | 13,790 / 12,940 |
| Repair began, s | 4.0 / 4.0 | 11 / 13 |
| Repair ended, s | 100 / 98 | **127 / 66** |
| Read p50 before | 5.6 / 6.3 | 5.5 / 6.3 |
| Read p99 before | 17 / 21 | 21 / 21 |
| Append p50 before | **9.5 / 14.6** | **9.4 / 14.8** |
| Read p99 during repair | **441 / 176** | **191 / 388** |
| Read p99 in the worst 5 s | 1,042 / 1,236 | |
| Failed calls | 0 / 0 | **149 / 0** |

200 machines, with the same costs and the code of `182940c`, cut to 12 s:

| Resume p50 | Resume p99 | Full state p50 | Read p50 before | Read p99 before | Connections of a node |
|--:|--:|--:|--:|--:|--:|
| **2,855 / 1,449** | **4,655 / 2,102** | **5,135 / 2,014** | **11.9 / 6.9** | **69 / 21** | 1,198 / 1,147 |

The real machines' reads took twice as long as among 20, even before the fault, and the model has nothing that would cause that. We did not trace the
misses. Likely causes are that it drops no packets, and charges a steward's planning nothing.

## With the costs of TLS

The usual costs had been those of a hot loop in the clear: 2.5 µs for a message, 40 µs for a connection, and 0.31 ns for a byte. They are now what real processes pay with TLS, and a node has workers as a client has.

| at each end | usual | from | virtual machines |
|---|--:|---|--:|
| a message, and a wake-up | 18 and 15 µs | the fit to one machine above. It predicts 2.6 ms for an occasional read, which took 2.7 | 62 and 10 µs |
| a connection | 300 µs | the same, of which [the handshake](../network/handshakes.md) is 180 | 400 µs |
| a byte sent, and received | 1.0 and 0.75 ns | [a node at 25 Gbit/s](../network/tls-records.md), and the fit | 3.4 ns |

The last column is a least-squares fit of the machines' busy time to their counters, in two runs with three racks lost. It left 0.75 of a core unexplained, so the model's machines have three cores.
Nothing was fitted to a latency. Each cell is measured / simulated with the code of `7fdf039`, in ms, and bold is more than 25% off.

| | 20 racks, one lost | 20 racks, three lost | 200 racks, seed 2701 |
|---|--:|--:|--:|
| Resume p50 | 741 / 810 | 2,207 / 2,488 | 1,057 / 893 |
| Resume p99 | 1,139 / 928 | 2,564 / 2,785 | **2,297 / 1,505** |
| Read p50 before | 7.2 / 6.4 | 8.5 / 6.4 | **12 / 6.4** |
| Read p99 before | 25 / 22 | **37 / 21** | **70 / 20** |
| Read p99 in the storm's 5 s | **293 / 503** | **1,682 / 2,181** | **336 / 441** |
| Repair ended, s | | **75 / 38** | 48 / 43 |

The model's machines are all alike, and lose no time to a hypervisor, which is [what made the real tails](../../runs/real-fleet.md#200-machines-again).
With these costs the target misses bounds that it had met. These are three simulated runs of fleet.toml, of which the second and
third were cut to 35 s. Bold misses its bound.

| | Seed 770211, `7fdf039` | Seed 318554, `7fdf039` | Seed 905127, `3e03646` | Bound |
|---|--:|--:|--:|--:|
| Resume p99, over its wire time of 0.43 s | **1.40** | **1.36** | **1.42** | 1.25 |
| Slowest resume, s | 0.92 | 0.80 | 0.76 | 3 |
| Full state p99, over its wire time of 2.8 s | 1.15 | 1.13 | 1.14 | 1.25 |
| Failed calls, and critical blocks lost | 0 | 0 | 0 | 0 |
| Sessions that lost no bulk block | 99.99% | 99.99% | 99.99% | 99.9% |
| Other sessions' read p99 during repair, over the 8 ms before | **1.80** | **1.61** | **1.78** | 1.2 |
| The same, in the worst 5 s | **3.01** | 2.96 | **3.05** | 3 |
| Repair ends, having moved 23 TB, s | 22 | 22 | 22 | 25 |
| Memory for each byte stored | 1.29 | 1.29 | 1.29 | 1.32 |

An earlier run, which charged what messages and bytes cost in the clear, met every bound, with resumes at 1.21.
