# L3003: `ok-to-stop` allowed a reboot that destroyed sessions which `recover` would have brought back

An independent test of the operator's tools, by a model, found it in `39d4699b`. Two of three machines lost power, and `get --salvage` still read every byte. `ok-to-stop` allowed the third to reboot, `/readyz` said 200, and `recover` then gave no block.

**The cause.** For a session without a majority, its steward objected only while the sealed extents were being repaired. Nothing repairs the open extent. The sweeper and the handover made the same exception, and such a session often has no steward at all.

**The fix.** The node that is to stop objects itself, if it has records of a session whose majority the member list shows to be gone (`remains_watch.h`). That one rule covers all three places, and a node with nothing to lose may still stop.
It first reads the manifest again, so that a lost hint never makes it advise `rm`. The steward objects only to a lost end that the member list does not show.

| Option | Why not |
|---|---|
| The steward objects for every node that the manifest names | It misses sessions without a steward, and holds up nodes that have nothing |
| Only nodes without disks object | `ok-to-stop` also comes before the exchange of a drive |
| Evictable sessions count too | Eviction deletes their remains unasked, and a cache would need an operator after every large power cut |

**What it cost.** Availability of maintenance: such a session holds up its nodes, and every started node's `/readyz`, until `recover` or `rm`. So tests that start nodes after such a loss wait until nothing else holds them up.

**Tests.** `Remains.*`. Four of the six fail without the fix, and the others show what must not hold a stop up.
