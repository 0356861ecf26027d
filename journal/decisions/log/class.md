# A block's class is a function

## The problem

A block's class was a fact in the log. An append demoted the block that left the critical window, and a truncation first read the blocks that
came back and wrote them again as critical. A truncation must succeed even if those blocks are lost or the cluster is full, so the window could
be left bulk, and every fix of that added a mechanism:

| Bug | What was added |
|---|---|
| [L12](../../bugs/log/bug-L12-late-promotion.md) | A promoter in each owner, and a note on demotions that the caller had asked for |
| [L37](../../bugs/log/bug-L37-demoted-outside-the-window.md), [L36](../../bugs/log/bug-L36-demoted-in-the-window.md) | Rules for when that note ends, and a second field for blocks behind a gap |
| [L35](../../bugs/log/bug-L35-window-without-an-owner.md), [L50](../../bugs/log/bug-L50-window-behind-a-gap.md) | The steward added the parity too, and readers guessed the class from the fragments that they saw |
| [H35](../../bugs/log/bug-H35-promotion-in-a-full-cluster.md), [H120](../../bugs/log/bug-H120-long-window-in-a-full-cluster.md), [L132](../../bugs/log/bug-L132-window-on-full-nodes.md) | Pings for room, giving up, and a truncation that went back into the queue after it had taken effect |

Owners, streams, read-only handles and stewards then had four different answers to "is it critical?". L132 and [H159](../../bugs/log/bug-H159-own-eviction.md) were
still open. H301 was new: after three racks had fallen silent, a truncation under a window of 64 waited for the verdict on each lost block in
turn, timed out after 30 s, and began anew at the next try.

## The decision

A block is critical if it is pinned or inside the window at the present length (`block_class.h`). No record moves the window. More parity needs no
record either, since each slot has a different fragment, and the steward was adding it already. So the owner's half goes: the promoter, both fields, the
appends' demotions, and the counting of fragments by readers.

What is lost is that the window had its parity at every point of the log. The truncation now asks the steward, waits up to 10 s, and says how that ended.
`info` gives the class and no longer the protection, so `await_protection` gives that.

## The race with a late trim

A steward may have planned a trim while the block was bulk. [The model](../../../spec/window.pml) has one block, an owner that truncates and appends, and three
passes whose steps come arbitrarily late. It holds in 470,250 states, with two rules. The verdict comes from a listing that stamps the slots, at a mark no
earlier than the truncation. And a trim finds a chosen mark *after* its own stamps, and gives up if the session has become shorter. Spin finds each of these:

| Variant | How it fails |
|---|---|
| The stamps alone | A second steward finds the long mark, and stamps only after the verdict |
| The length is checked before the stamps | The same |
| The length is taken from the highest mark that a peek sees | That may be an append which is never chosen. This was the first draft, since trims in the open extent already peek |
| The owner counts fragments itself, without a stamp | A release that is on its way arrives after the count |
| Any earlier verdict will do | An append and a trim came in between |

With four passes, the search ran out of its 2 GB.

The end of a move also frees surplus fragments. At first a moving slot counted for the verdict only if the node that was to keep it had the fragment. That left a
steward that had not heard of a rival's moves, which became [W420](../../bugs/log/bug-W420-rival-steward.md). A clearance now gives notice of whom it takes out.

## What the simulator found

The campaign fails a truncation that waits out its 10 s without a cause. That, and one scenario, showed two faults of the first version:

- After the steward had rolled the session, an idle owner went on asking the old extent's holders. It now confirms its mark while no steward has shown itself.
- A pass that wanted a roll or a trim waited up to 15 s for etcd, and added no parity meanwhile (2 of 12,000 seeds). The owner's own writes had needed no etcd.
  A question now ends a pass that has waited 2 s, and the next one fills the spare slots before it turns to etcd or waits for its turn.

One of those two seeds had another cause, which stays. A steward cannot enter an extent whose roll etcd has not recorded (R6). So if etcd fails just after a roll,
truncations say that their windows are not protected until it is back. The campaign excuses that while etcd is full.

## Options that lost

All were reasoned, and none was built.

- **The truncation fails if the window is not protected.** It is how a full cluster is emptied and lost blocks are dropped. L132's entry has two such attempts.
- **Later writes wait behind it,** which keeps the callbacks in order. An append with a short timeout would then fail for a wait that is not its own.
- **The owner lists the slots itself.** Tenants may not stamp, and without etcd an owner does not know of new holders.
- **The steward holds the question until it has the answer.** That saves the polls, but a node would keep state for each caller, and the owner has to look for a new steward anyway.
- **Every truncation asks.** A resume often truncates nothing, and after a power failure thousands of them would wait for the repair of their windows. So only a
  truncation that brings a block back asks, and later ones of that handle until the answer is yes.
- **In Python, `truncate` returns the outcome.** Programs that test its result for `None` would change. A warning is seen even by those who never look.
- **`demote` keeps a block bulk inside the window.** That was the note behind L36 and L37. It saved a quarter of a byte for each byte, for as long as the block stayed there.

## Sessions of 0.2.0

Their records need no migration. `WINDOW` in a header is no pin, an append's demotion takes away a pin that the block did not have, and the two fields are
ignored. Blocks that were demoted inside the window become critical, and the steward's first pass adds their parity. One kind becomes bulk, as 0.2.0
promised that it was: a block outside the window whose record still says `WINDOW`, because its header was hidden when it left, or its truncation failed.

## What it costs

Measured on 14 local nodes and three cores of a busy machine, alternately, three rounds of three truncations. The polls then doubled from 2 ms, which shows in the figures; they now grow by a quarter.

| Blocks that come back | 0.2.0, ms | Now, ms |
|---|--:|--:|
| 2 of 4 KiB | 3.5 to 8.4 | 34 to 71 |
| 2 of 2 MiB | 8.2 to 20.5 | 33 to 133 |
| 32 of 2 MiB | 120 to 184 | 130 to 508 |

So a small truncation returns later. Writes that are pipelined behind it no longer wait at all, and no block crosses the client's link. Each such truncation costs
the steward two full passes, and each trim under a moving window one more round to the slots (reasoned). A session of millions of blocks may not get its verdict within 10 s.

## Tests

`TruncatedWindow`, `LateTrim`, `TruncationDuringAnOutage`, `LongWindow`, `WindowInAFullCluster` and `LogOfTheLastRelease`, and on real processes
`test_a_truncation_does_not_wait_for_lost_blocks`. The stories of the earlier bugs now count fragments in the arenas, where they used to ask `info`. The campaign demands the exact class
of every handle, where it used to accept any block as critical. It also counts the fragments whenever a truncation says *protected*.
