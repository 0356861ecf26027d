# What limits each missed target of speed

**Only a few of the missed targets are shown to be out of reach, and only on the lab's one machine.** For most, a cause was measured but no floor. For some, nothing was.
[A later table](where-the-time-goes.md#what-stands-in-the-way-of-each-bound) replaces its rows on fast storms, crowds and single calls.
This entry gathers the evidence of the others, and [the benchmarks](../../docs/benchmarks.md) have the current figures. All are measured with TLS unless they say otherwise.

"Bare" is a program that only moves and encrypts the same bytes. In the lab, all hosts and switches share 32 virtual cores. No storm on fast links was measured on separate machines with this code.

## The bare program misses them too

| Target | Ours | Bare | What that leaves open |
|---|---|---|---|
| storm-fast: 1.2 times the wire time | [1.52 to 1.88](storm-trials.md#the-noise) | [1.23 to 1.25](storm-traces.md#the-floor), with no takeover | A takeover of 25 ms adds 0.13. So the looser target of 1.5 is not out of reach |
| storm-mixed: 3 GiB in 400 ms | About 590 | [347 to 413](../decisions/network/worker-pool.md#the-floor), alone and with no takeover | Bare met it once in three runs. We reach 77% to 97% of its rate, but only after the small resumes' 120 to 160 ms |
| A node serves 25 Gbit/s on a core, and 90 on four | [17 to 26; 45 to 69](../decisions/network/watched-sockets.md#a-node) | 12 to 20; 61 to 84 | On one core the bare server is often the slower, so it is no true floor. On four, a fifth or more is ours |
| Twice Redis's rate for single calls of 64 KiB, without TLS | A fifth of it for reads, a seventh for writes | [0.6 and 0.4 of it](../decisions/flow/runs.md#the-floor-under-single-calls), with our messages | A read wakes 8 nodes and a write 25. But we also use four to five times the bare program's processor time |

## A cause is measured, but no floor

| Target | Ours | What was measured |
|---|---|---|
| storm-fast: 1.5 times the wire time, and a median of 80 ms | 1.52 to 1.88; 91 to 131 ms | [All resumes together move about 6 GB/s](storm-trials.md#what-the-traces-showed) in the first 0.1 s, where their links would carry 24. Neither larger nor smaller windows changed that. Favouring either size would cost the other (reasoned) |
| storm-shallow: 1.2 | 1.17 to 1.28, and once 1.61 | The opening overshot the queue sevenfold, and the first 240 ms ran at two thirds of the later rate. Bare takes 1.35, but cannot choose its holders |
| Its appends: 70 ms | 74 to 238 | [A deep queue gives 43 to 55](storm-trials.md#appends-behind-a-shallow-queue). The fault is probably in our window, and nothing shows the target to be out of reach |
| storm-kv: 1.12 | 1.15 to 1.20 | Frames' headers cost 0.05 and the takeover 0.02. The simulator gives 1.12, and 1.11 with twice the target. Bare takes 1.22, but cannot choose its holders |
| storm-busy: 1.2 | 1.24 to 1.46 | The slowest resume's takeover takes 63 to 99 ms, which is 0.06 to 0.10. Bare was not run on busy cores |
| storm-crowd: 350 ms, and others' reads in 80 | 619 to 843; 221 to 332 | [The cores are 90% busy](../decisions/network/crowds.md#where-the-time-goes). The machine spends 73 ms for each resume where the bound leaves 41, and the kernel and libcrypto take 35 of them. No bare crowd was run |
| power-fast: others' reads within 1.5 times the usual | About 2 | [Twelve resumes use up the cores](../bugs/flow/bug-H7-others-latency.md#where-cores-are-short-open) for 0.25 s. 0.2.0 did better because it paced them, and they took 475 ms in place of 275 |
| A cold resume of 8 MiB in 12 ms, with half the processor time | 17 to 25 ms; four fifths | [Of 17 ms](../decisions/network/cold-start.md), 3 start OpenSSL, 8 look up and take over, and 6 read. Bare takes 3.8 without a key exchange, and the handshakes alone take 5. So 12 is not shown to be out of reach |
| A restore at 90 Gbit/s on four cores, and 80 with three racks dead | [60 to 77; 57 to 64](../decisions/network/watched-sockets.md) | Bare reached 93 to 99 and 64 to 83 there, so the first is within that machine's reach. The cipher, the checksum and `recvmsg` are 78% of a client's time |
| Random storms: 1.25 | [4 of 15](../decisions/flow/scheduler.md#random-storms), on older code | The causes were busy cores with fast links, a roll before the first append, and probably lost packets. They were not run again |
| Python and `get` within 15% of C++ | [Up to 55% slower](../decisions/network/cold-start.md#python-and-get) | A stream of `bytes` copies each block. A small block's objects cost 1 µs beside C++'s 2.5, and `get` starts 6 ms later |

The roll is needed below [19 racks](../decisions/repair/code-width.md), whenever all four failures hit one extent. In one trace with 18 racks on four busy cores, the reading ended after 340 ms and the append after 660,
while etcd elected a leader.

## Nothing is measured about why

- **storm-mixed's tiny and middling resumes** miss 100 and 150 ms by about a tenth on a quiet host. 29 cores are busy then, but none of those resumes was traced.
- **storm-pages** took 423 to 815 ms against 450, mostly on noisy hosts. It has no run of the bare program, and no trace on 32 cores.
- **Others' reads and appends within three times the usual** are missed in slow-holders, crowded-link, thin-uplink and storm-far. [Shorter queues cost the resumes](storm-traces.md#what-lost), but no floor is known.
- **"None gets worse"** is undecided for storm-shallow and storm-far. Each has [one run beside 0.2.0](storm-runs.md), and those differ by less than storm-shallow's runs of one commit.
- **Twice Redis's rate for large blocks, with its processor time for a read and half for a write.** The profile is flat, and two thirds of a read are in the kernel. No floor for such a read was measured.
