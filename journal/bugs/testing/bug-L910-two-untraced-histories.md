# L910: two fresh histories fail

**Found by** `shardkeep-sim --histories --first 990000000`. Both were traced at `b6b1868a`, with `SHARDKEEP_TRACE=1`.
Neither has been shown on the real programs.

## 990000411: a trim that was sent before the fault

The tolerance is 1 and k is 4, so a bulk block has five fragments and a critical one six.

| Time | Event |
|---|---|
| 126.650 s | Block 7 of s1 is written as critical, to nodes 20, 8, 21, 15, 18 and 13 |
| 126.846 s | Its owner demotes it |
| 128.253 s | The steward tells node 13 to free the sixth fragment. A fault of the network holds all releases back |
| 128.346 s | Nodes 15 and 21 lose their memory. Four fragments are left, with that of node 13 |
| 129.866 s | The release arrives |

The block was bulk and lost two racks, where it is promised one. The checker allows 1 s for what was on its way at a destructive
fault, and this release took 1.5 s more. So this is a false alarm, of the kind that
[the simulator's page](../../../docs/testing/simulator.md#random-histories) describes. The seed fails at `1b80048a` too.

**Fix, in the checker.** It notes when the network begins to hold a trim. If that was before the last destructive fault, it excuses the
blocks that had exactly k fragments just before the trim arrived, and fewer just after. Not to count the fragment from the fault on
would excuse more, since a trim may be dropped or refused for its stamp.

## 990000432: an extent has a majority, but too few slots for a write

The tolerance is 2, and 10 of the 14 racks are down. The four that are up hold four of the open extent's seven slots. All four take
the record of a demotion, but with k = 3 a write needs five. The owner asks for a new extent for 30 s, and is told that there are
too few racks. Nothing is lost. The seed passes at `1b80048a`.

**Cause.** `NodeSearch::step` took the narrowest code, and left slots absent, only if the roll gained a vote or the owner could not wait.
Four racks gain nothing on four votes, and the owner says that it cannot wait only at the extent's limit of records or for a truncation.
With the default tolerance, writes hung in the same way on 8 of 14 racks, 6 of 11 and 5 of 9.

**Fix.** An owner's roll does so too if the open extent has fewer than k + t slots left (R3). The new extent has at least as many as
its own code needs, so it is not rolled again for that reason. No format and no model changes: such extents existed before.

| Option (reasoned) | Why it lost |
|---|---|
| Let the steward's rolls do so too | It would roll every idle session in a large outage. Beside release 0.3.0 the racks that are down would lose their votes for good |
| Let a stuck owner say that it cannot wait | An owner that is cut off from its nodes looks the same, and clients of 0.3.0 would still hang |

**Cost.** What is written during such an outage takes the narrowest code's memory.

**Tests.** `BareMajority.TakesWritesInANarrowerExtent` fails without the fix in all four shapes. `LongHistory.*` has the two seeds.
