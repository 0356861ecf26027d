# Removals: which mechanisms for speed are missed

**Four mechanisms were removed, because no workload missed them. The others on trial stay.** Each was added for a
measured reason, but [the budget](lateness.md) and a new [flow control](flow-control.md) had come since, so we switched
them off one at a time. Commit 6b38c2d, a little later than the runs, has the switches, as `SHARDKEEP_WITHOUT=slow,lagging`.

All figures are simulated, with `tools/lab run --sim --quick`. They compare runs of the same seed, as geometric means. A
single run's worst 5 s moves by 20% or more with any change at all, so only a large or repeated difference counts.

## Removed

- **Dropping a write's hedge** when the late slot catches up (`surplus`).
- **A longer timeout for a piece** that is larger than the flow's usual one (`scaled`).
- **Not waiting for a slow slot** while other slots have failed (`worth`). An overdue one is still not waited for.
- **Asking three more gateways at once** (`several`). The pings beside the first request already find a live one.

Each was first tried alone with one seed. Without all four, in 63 runs of 13 workloads:

| resume p99 | p50 | full state | reads' p99 | in the worst 5 s | appends' p99 | in the worst 5 s | messages |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1.00 | 1.00 | 1.00 | 1.00 | 0.96 | 0.99 | 1.00 | 1.00 |

No call failed, and overload.toml and the three strain workloads were unchanged with two seeds.
Writes were hedged 4 to 9% more often, and clients sent 2 to 9% more pings. After three seeds, one figure
each of one-frozen, storm-late and power was 8 to 13% worse in all three, but six fresh seeds did not repeat that. The
worst that remains is storm-far's appends in the worst 5 s, at 1.09, which was higher in six seeds of nine.

## Kept

| Without | What gets worse | Seeds |
|---|---|--:|
| The verdict *slow* (`slow`) | one-crawling: reads' p99 6.9 times, and appends' 2.8 times | 1 |
| Passing over a lagging holder (`lagging`) | one-crawling: reads' worst 5 s 2.5 times. storm-late: the median resume by 15% | 1 |
| The early hedge for an overdue holder (`doubtful`) | Reads' worst 5 s by 22 to 56%, in four workloads | 3 |
| The hedge on an idle link (`idlehedge`) | one-crawling: reads' p99 by 9%, and their worst 5 s by 21% | 3 |
| Pinging all peers in use (`inuse`) | storm-fast: appends' worst 5 s by 24% | 3 |
| Pinging the peer that was heard last (`lastheard`) | Nothing clearly. But a flow whose window is full of a dead holder's pieces then waits for its silence, and a test fails | 3 |
| Draining the queue once in a period (`drain`) | one-crawling: reads' worst 5 s 2.6 times. storm-far: the full state by 13% | 1 |
| Restarting a window after a pause (`restart`) | one-crawling: reads' worst 5 s by 17% | 3 |
| The pause of a yielding flow (`pause`) | trace: the median resume by 3%, though repair ends 8% sooner. This is the closest case | 3 |
| Trying a quicker gateway with one request at a time (`quicker`) | Nothing, since etcd is never slow in these workloads. It is there so that a fleet does not double a busy etcd's load | 1 |

Two guard a promise, and scenarios fail without them. A member's copy of the manifest (`copy`) keeps idle handles working
while etcd has no majority, and reading out of turn (`hurry`) keeps one stream from timing out behind another.

Four were tried later, and stay. One client's stream fell from 78 to 69 Gbit/s without gathering requests, and to 74 without the short
read-ahead after a large payload (medians of 25 real runs). Without writing replies in the turn that read the requests, a read cost 0 to 7% more.
Without the pings after a drain, appends in the simulated storm went from 1.44 times their usual time to 1.62.

Two more were measured at a larger size, and stay. Without the
catalog's recent values, etcd took [25.3 s for a power event instead of 22.0](../membership/etcd-client.md), in one run each, and
the gateway's queue of placements [cured a collapse](../../runs/real-fleet.md).

## Repair's mechanisms

Each was switched off in power, power-fast, storm and storm-kv (simulated, three seeds), and in repair's tests.

| Without | What gets worse | |
|---|---|---|
| Delaying a roll by a second for a resume; the pause between the listings of extents; a handicap of 1 MiB for helpers | Nothing | Removed |
| Helpers | Repair takes 29 to 49% longer | Kept |
| Any choice of the node that reads a block | 54 to 75% longer | Kept |
| Pieces below 64 KiB | 15 to 36% longer on slow links, though with 26 to 36% fewer messages | Kept |
| The end of a pass's tasks after 5 s | No workload. But a long repair would put off the check of new writes, which now has a test | Kept |
| The early pass after a demotion | A test of how soon memory is freed | Kept |
| Serving listings when idle; two candidates for a new holder | Nothing here. The first is for busy machines, and the second keeps a slot off a node that has just died | Kept |
| Bursts of hints | Nothing here, where sessions have few holders. Four tests failed, probably because the order of their events changed | Kept |

With two small refactorings that removed about 70 lines, and [the savings in messages](../repair/repair.md#what-a-small-repair-costs) added as many.
The rest of `core/repair` is behaviour that the documents promise and that tests hold it to.

## Code that said the same thing twice

A search by symbols and by the simulator's coverage found no dead code outside repair and the transport, but it found these.
The refactorings of the core left the traces of 24 simulated seeds identical.

| Removed | In its place | Lines |
|---|---|--:|
| A second copy of every Python call | The blocking classes run the coroutines of `aio` with a wait that blocks | 290 |
| The program's passing of each error up to `main`, and its many small headers | Commands throw `FatalError` | 270 |
| The reader of arenas, which only tests use | It moved to `tests/rig` | 173 |
| The hidden classes of the server and of membership | Their members | 75 |
| A timer on three nodes that compacted etcd's history | [Compaction by volume](../membership/full-etcd.md), which was there already | 80 |
| The gateway's own way to ask a majority of slots | The round that reads a mark | 48 |
| Six classes that only undid something | `on_destruction` | 49 |
