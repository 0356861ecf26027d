# L910: two fresh histories fail (open)

**Found by** `shardkeep-sim --histories --first 990000000`. Both were traced at `b6b1868a`, with `SHARDKEEP_TRACE=1`.
Neither has been shown on the real programs, and no fix has been tried.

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
[the simulator's page](../docs/testing/simulator.md#random-histories) describes. The checker should not count a fragment whose
release has been sent by the time of the fault. The seed fails at `1b80048a` too.

## 990000432: an extent has a majority, but too few slots for a write

The tolerance is 2, and 10 of the 14 racks are down. The four that are up hold four of the open extent's seven slots. All four take
the record of a demotion, but with k = 3 a write needs five. The owner asks for a new extent for 30 s, and is told that there are
too few racks. Nothing is lost. The seed passes at `1b80048a`.

The cause is read from the code. `NodeSearch::step` leaves slots absent only if the roll gains a vote, or if the owner cannot wait.
Four racks gain nothing on four votes. The owner says that it cannot wait only at the extent's limit of records or for a truncation,
and none of its requests in the trace says so. A fix to try: also leave slots absent if the votes that are left are too few for a
write, and the narrower code would take one.

**Tests.** `UntracedHistory.*` are expected to fail.
