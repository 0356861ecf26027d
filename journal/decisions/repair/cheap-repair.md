# A session that is cheap to repair

**Problem.** The repair of 5,021 small sessions on 19 nodes took 262 requests, 4.6 full passes and 26 ms of the nodes' processor time for
each session (measured on `39d4699b`, one run). Of those requests 87 were listings and 84 were peeks. The handlers were only a fifth of the time, and the profile was
flat, so the number of messages is what counts. The aim was 100.

Every pass began from nothing: it asked all slots for the mark, and all holders for their listings, although the pass before had asked
the same a few milliseconds earlier and knew what it had changed since.

## What was done

All counts are simulated, by `RepairCost.*`: 22 racks, three of which lose power, and sessions of two small blocks under a critical window.
They include what a node sends to itself, and leave out gossip and the pings to dead nodes.

| Each row adds to the one above | Requests for a session | Lists | Peeks |
|---|--:|--:|--:|
| `39d4699b` (measured) | 262 | 87 | 84 |
| A pass hands its mark and listings on to the next. A new steward does not list an extent that has only just been placed. Dead nodes are not asked again for each session. No verdict on a window is prepared unless the session has been truncated | 148 | 28 | 37 |
| [Spare slots first](margin-first.md), so that no slot moves | 108 | 17 | 15 |
| A node's peek asks a bare majority first | 103 | 17 | 10 |
| So does the promise of its roll | 99 | 17 | 10 |

A lone session rolls first and moves its slots, as before, and takes 137. About 18 of those are pings that a crowd shares.

**Why kept listings are safe.** A pass may be arbitrarily slow, so nothing was ever allowed to rest on a listing's being recent. Trims and clearances take
listings of their own, and an assertion holds them to that. Two things do rest on a listing's *stamp* being new: a trim, and the verdict on a window. A pass with kept
listings does neither, and leaves them to a fresh one. What is left is the verdict *whole*, which needs listings that were taken after the last change of a holder and after the mark.
So they are discarded with any change of a holder, any new record, any alert and any step that fails. An entry also holds only while its slot in the manifest is byte for byte the same,
because a node that has left a slot frees it.

## What lost

- **One pass that lives through the whole repair.** It would hold a session's inventory for as long as the session waits for its turn, which is minutes in a fleet, and every step would need
  a way back to the start. Kept listings are bytes, bounded for a session and for a node, and a session that does not fit simply asks again.
- **The mark in the listings' replies,** which would save the last 8 peeks. The mark must be chosen before the listing begins, and votes would be counted in a second place.
- **The steward's own copy of the mark, without a peek.** It may have been accepted and never chosen, and the pass would free the older version of an overwritten block on its strength.
- **Always sealing in the steward,** without the request to itself. It saved one request, and two scenarios hold that request to force their stories. Reverted.
- **The closed mark to a bare majority only** would save five more. The slots' copies of it are what a rollback of etcd falls back on, so all still get it.
- **One message for many sessions.** A steward of the target fleet has 1.1 damaged slots for each peer, so this would only look good in small clusters (reasoned).

**A wrong guess.** We took the verdict that is kept ready for a window to be needless in a repair, since the owner's question brings a pass anyway. `TruncatedWindow.FindsTheNewSteward*` showed
an owner that has only one question. So a session that has been truncated keeps no listings.

## What is left

The roll is 55 of the requests: 15 to agree, 16 hints, 13 to accept and 8 to promise. That is the floor under today's rules (reasoned).
A roll in a cluster with many nodes in each rack nearly always changes the steward, and the new one lists the sealed extents once more, which is 13 requests for each.
