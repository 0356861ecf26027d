# How long to wait for a node

**Repair waits for a silent node, for as long as its blocks' margin allows.** That saves eleven twelfths of the traffic
when a rack's network flaps (simulated).

A rack that is cut off for 30 s comes back with all its data, and rebuilding it is waste. A rack that has lost
power does not, and every second of waiting is risk. At first the two look the same.

**Simulated**: `tools/lab run workloads/W.toml --sim --seed N`, seeds 1 to 3, lowest and highest. Eager is
`--before='repair --grace off'`, which also drops the penalty. Bytes are per byte that the rack held.

| workload | | repair starts | bytes moved | bytes written | read p99 |
|---|---|---|---|---|---|
| flap-network | eager | 3 s | 8.4 to 8.5 | 0.97 to 0.98 | 0.98 to 1.12 |
| | **graced** | 150 s, by copying | 0.72 to 0.77 | 0.72 to 0.77 | 0.98 to 1.11 |
| flap-power | eager | 3 s | 8.4 to 8.5 | 0.97 to 0.98 | 0.98 to 1.12 |
| | **graced** | 15 s, when it is back empty | 7.7 to 8.0 | 0.89 to 0.93 | 0.98 to 1.11 |

The grace saves eleven twelfths of the traffic when the network flaps. When the power does, it saves next to
nothing, and costs 12 s with a margin of one rack.

We expected eager repair to rebuild the rack at every flap. It does so once: a session keeps its new set of
racks, and these workloads start no new sessions. The penalty matters for new sessions, which
`Fleet.ARackWhoseNetworkKeepsFlappingIsDrainedOnceByCopying` shows.

**On real processes**, the full workloads at 9ead9f7, on three fresh seeds, two labs side by side on a busy
32-core machine. Every bound was met in all six runs, with no violation, error or degraded block.

| | seed | moved | written | read p99 before → during, ms | append p99, ms |
|---|---|---|---|---|---|
| flap-network | 131988028 | 0.81 | 0.81 | 78 → 81 | 153 → 110 |
| | 1377651080 | 0.75 | 0.75 | 79 → 83 | 87 → 102 |
| | 659169234 | 0.71 | 0.69 | 73 → 86 | 86 → 118 |
| flap-power | 304773589 | 7.8 | 0.90 | 289 → 84 | 297 → 112 |
| | 1056286155 | 7.9 | 0.90 | 771 → 84 | 597 → 108 |
| | 2119975149 | 7.7 | 0.90 | 752 → 89 | 512 → 111 |

flap-power's *before* is inflated, since the other lab was starting up then, and its ratios mean nothing.
Against flap-network's *before*, which has the same load, its reads are at 1.06 to 1.22.

## The choices (reasoned)

- **45 s** is a flap of 30 s, plus the seconds in which gossip notices a return, plus slack.
- **A clean stop gets three minutes, whatever the margin.** By margin alone, an upgrade that has two racks
  down at once would start a rebuild, though no byte is in danger. The token that a clean stop leaves in etcd
  tells the cases apart, for one read by each node.
- **Several racks** counts only those that failed within 45 s of now. Otherwise one rack that is gone for good
  would end the grace for all others.
- **The penalty is by node**, not by rack. A rack that flaps earns it on every node, and a single machine that
  flaps needs no second mechanism.
- **The drain comes at the third outage**, if they are within a few minutes. Two may be one repair of a switch.

## Why flap-power once failed, and why repair's span grew

**Neither was slower or repeated repair.** One real run of flap-power had failed, and its report was not kept. In the
flaps, repair's span was 28 to 180 times the wire time, where 0.1.0 had 3 to 4. We listed when `repair.bytes_rebuilt`
moved, in 20 simulated runs (seeds 5 to 24) and four real ones, all at `c66b8df`. There are two causes.

**The span now includes the grace.** It runs from the first rebuilt byte to the last. Since `7275f4d`, nobody waits for
a silent node that holds only a spare slot, so the few fragments that a hedge had put there are rebuilt after 3 s. All
the rest follows when the rack returns empty, after 15 s. In 16 of the simulated runs, at most 1 MiB came early, and the
span was 14.5 to 16.3 s. In the other four it was 2.8 to 3.3 s, or 3.6 to 4.0 times the wire time. The main burst took
2.3 to 3.3 s in all of them, and they rebuilt 0.89 to 0.94 of what had failed. We left this as it is.

**A slow start set off balancing, whose copies count as rebuilt.** A node takes a member that joins more than 10 s after
its own start for added memory, and evens out its sessions for the next ten minutes. It did so even if the cluster was
still empty. Simulated nodes all start at once, so only real runs show it. These ran with `--quick` on a busy machine,
which is why only the counts matter:

| seed | the start took | balancings | rebuilt / failed | span / wire |
|---|---|--:|--:|--:|
| 11 | 8.2 s | 0 | 0.89 | 25 |
| 13 | 8.3 s | 0 | 0.88 | 33 |
| 12 | 16.1 s | 7 | 1.03 | 34 |
| 12 | a drain and an undrain of one node made every node balance | 68 | **1.84** | 323 |

The last run was starved of processors, and its bytes include what the short drain copied. It shows that balancing can
break the bound of 1.1 and stretch the span over the whole run. That this is what happened in the lost run is likely,
and not proven: `read_during` is the other candidate, which the last three of these runs missed too.

A node that holds no slot now ignores new members, since later sessions are placed on them anyway. Test:
`Fleet.ANodeThatJoinsAnEmptyClusterSetsOffNoBalancingOfLaterSessions`.
