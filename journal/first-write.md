# A resume's first write: one more slot, and nothing for the dead

**From 19 racks on, an extent has a fifteenth slot, and a resumer sends nothing to a slot that has not answered.** At 5 Gbit that took the simulated resume
p99 from 3.2 times the wire time to 1.2.

**Problem.** A resume counts as ready when one new critical block is acknowledged. At 500 Mbit that write hides behind the longest
read. On faster links, which the real fleet has, it *is* the tail. In storm.toml at 5 Gbit the p99 was 3.2x of wire time on average and 8x at worst
(simulated). Traces of the slowest resumes showed two causes.

1. Three dead racks and a frozen node leave 10 of 14 slots, and a critical write needs 11. So the session had to roll: wait
   150 ms to be sure, find new nodes, and write to etcd, whose leader may have died too. On 24 racks that is one session in
   twenty, so nearly every storm has one. The fourth parity had let *reads* through that fault, and the writes were forgotten.
2. The resumer sent fragments to slots that had never answered it. Each held a sixth of the window until it was judged late, and that
   judgement goes by a patience that grows with the storm's own queues.

| `tools/lab run workloads/storm.toml --sim --quick`, both links at 5 Gbit | seeds | p99, mean / worst | p50 |
|---|---|---|---|
| 14 slots | 16 | 3.17 / 8.03 | 1.87 |
| **15 slots** | 16 | 1.28 / 1.48 | 1.86 |
| the same | 48 | 1.27 / 1.92 | 1.86 |
| and a first window of the whole block | 48 | 1.28 / 1.59 | 1.96 |
| and a second seed address after 2 ms, not 10 | 48 | 1.30 / 2.10 | 1.85 |
| and a slot must answer before it is sent anything | 48 | 1.21 / 1.51 | 1.61 |
| **and after 3 ms a spare is preferred to it** | 48 | 1.21 / 1.52 | 1.57 |

The last four rows each add to the third, but the last includes the one before. At 500 Mbit neither change shows (1.14 with 14 slots and with 15).

**The slot** holds no bytes until it is needed. A majority of 15 is 8, as of 14. It costs one more recipient for each mark, and 7% more
holders in a manifest. It would also cost repair a rack, so it is taken only when four stay free: from 19 racks on. Smaller
clusters still roll, and the simulator's campaign draws both kinds.

**On real processes**, old (24634cb) and new (a47e215) in turn on a busy machine: storm.toml cut down to sessions of 16 to 96 MiB and their
critical blocks, at 1 Gbit, with etcd's leader among the dead; seeds 11 to 14. The p99 went from 2.20, 2.14, 2.08 and 1.76 times the wire time to 1.48,
1.52, 1.59 and 1.44. The median stayed near 2.3, or 270 ms, of which the first append alone takes about 190. The new version also has [shorter queues](flow-control.md).

Not built: a narrower code for that one record, which needs a second k in one extent; and acknowledging on ten fragments, which breaks the promise.

**Waiting for the answer** applies only to a slot that has owed it for 3 ms. Otherwise the first write to a fresh extent would pay a round
trip, although nothing is wrong. That last condition was added after the runs above; with it, 144 new seeds gave 1.21 / 1.44 and 1.51.
