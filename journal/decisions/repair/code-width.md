# Eight data fragments, four critical parities, and a fifteenth slot

**A block has eight data fragments, and a critical one has four parities.** That costs 1.31 bytes a byte, and survives three dead racks
and a frozen node. **From 19 racks on, an extent has a fifteenth slot,** so that a resume's first write survives them without a roll.

Measured with storm.toml at 8a4189a, with `--node-flag='--max-k 4'` and so on, and seeds 11 and 12. Differences under 0.15 are noise.

| | resume p99 / wire | p50 | memory per byte | slots | sessions that 3 of 24 racks damage (reckoned) |
|---|---|---|---|---|---|
| k = 4 | 1.13, 1.30 | 1.69, 1.75 | 1.62 | 10 | 1% |
| **k = 8** | 1.13, 1.25 | 1.48, 1.57 | 1.31 | 14 | 6% |
| k = 12 | 1.13, 1.39 | 1.50, 1.60 | 1.21 | 18 | 18% |
| k = 8, three critical parities | 1.87 (a stall), **failed** | 3.51, 1.54 | 1.28 | 14 | 6% |

k = 4 misses the target for memory, and 12 saves 8% for three times the damaged sessions and half as much again to read in each repair.
The fourth parity costs 2% of memory. Without it a resume failed in two of three seeds, its critical blocks *lost* until the node thawed.

## A resume's first write

On fast links the first write is the tail. Three dead racks and a frozen node leave 10 of 14 slots where a critical write needs 11, so
one session in twenty had to roll through etcd. The resumer also sent fragments to slots that had never answered it. Simulated:

| `tools/lab run workloads/storm.toml --sim --quick`, both links at 5 Gbit | seeds | p99, mean / worst | p50 |
|---|---|---|---|
| 14 slots | 16 | 3.17 / 8.03 | 1.87 |
| **15 slots** | 16 | 1.28 / 1.48 | 1.86 |
| the same | 48 | 1.27 / 1.92 | 1.86 |
| and a first window of the whole block | 48 | 1.28 / 1.59 | 1.96 |
| and a second seed address after 2 ms, not 10 | 48 | 1.30 / 2.10 | 1.85 |
| and a slot must answer before it is sent anything | 48 | 1.21 / 1.51 | 1.61 |
| **and after 3 ms a spare is preferred to it** | 48 | 1.21 / 1.52 | 1.57 |

The last four rows each add to the third, but the last includes the one before. At 500 Mbit neither change shows. On real processes at
1 Gbit, the p99 went from 2.20, 2.14, 2.08 and 1.76 times the wire time (24634cb) to 1.48, 1.52, 1.59 and 1.44 (a47e215).

The slot holds no bytes until it is needed, but would cost repair a rack, so it is taken only when four stay free. Not built: a narrower
code for that one record, which needs a second k in one extent; and acknowledging on ten fragments, which breaks the promise.
