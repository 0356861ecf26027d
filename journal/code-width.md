# k = 8, four critical parities, and one set of racks

**A block has eight data fragments, and a critical one has four parities.** That costs 1.31 bytes a byte, and survives three dead racks and a frozen node.

storm.toml on real processes with the fault at 8 s and `--quick`, at 8a4189a, with
`--node-flag='--max-k 4'` and so on. Seeds 11 and 12; a third ran while other work stalled the machine. Even
these are noisy: read differences of under 0.15 as none.

| | resume p99 / wire | p50 | memory per byte | slots | sessions that 3 of 24 racks damage (reckoned) |
|---|---|---|---|---|---|
| k = 4 | 1.13, 1.30 | 1.69, 1.75 | 1.62 | 10 | 1% |
| **k = 8** | 1.13, 1.25 | 1.48, 1.57 | 1.31 | 14 | 6% |
| k = 12 | 1.13, 1.39 | 1.50, 1.60 | 1.21 | 18 | 18% |
| k = 8, three critical parities | 1.87 (a stall), **failed** | 3.51, 1.54 | 1.28 | 14 | 6% |

**k.** The tail does not care. The median is worse at 4, presumably because a reader has fewer senders to
spread over. So it is memory against exposure: 4 misses the memory target, and 12 saves 8% for three times
the damaged sessions, half as much again to read for every repair, and a minimum of 18 racks. 8 stays, and
`--max-k` is there for those who weigh it otherwise.

**The fourth parity** costs 2% of memory at 14% critical. Without it, three dead racks and one frozen node
are one too many: in two of the three seeds a resume failed, its critical blocks *lost* until the node
thawed. That is the main job's own scenario, so it stays.

**One set of racks against several.** For loss, [placement.md](placement.md) has the simulated figures: 5.6
damaged sessions against 48 with a set for each extent. For speed it was not built and measured. A stream
reads one extent at a time, so a set for each extent gives it no more senders at any moment; only scattering
each block would, and that damages 10,000 sessions.
