# The ways back for a lost block

## The problem

[R11](../../../docs/internals/protocol.md#r11) called *lost* final, and listed three cases in which the system itself brought the block back. In each, somebody
has the bytes whom the proof does not ask: an owner that compacts, a node that rebuilds without a slot, or a former holder that a fifth had displaced.
None had a test. [two-errors](two-errors.md) had guessed that each needs a verdict that is recorded in the manifest.

## The choice

A recorded verdict would make the answer true by throwing away the last copy. The opposite order keeps the copy: whoever reads a block to copy it
says so first, where the proof looks anyway. If the proof misses the announcement, the read begins after the proof, and finds too little.
[The model](../../../spec/finality.pml) checks that order. Costs are reasoned, and nothing was timed.

| Change | What it closes by itself | What it costs |
|---|---|---|
| The mark names the extents that are being emptied | The owner's move, also after a roll and for a block without headers | A move fetches after its confirmation and no longer beside it, which is one round trip more. A batch before a handle's first write pays that once |
| A ticket from each holder that a node without a slot reads for | The steward's offer, and the helper's, which R11 had overlooked | One round trip for each such block, and none in usual repair |
| 64 former holders, and a flag when one does not fit | The displaced holder | 8 bytes for each move, as before. More nodes must answer for a proof |
| A count of ended rebuilds in each answer | A fourth way, found while I wrote down why tickets suffice: a whole rebuild fits between a node's two answers | 4 KiB for each node |
| A rebuild stores the header before it reads | A fifth: all other headers go while a spare slot fetches, and the proof for a hidden block asks only for headers | One small entry, on a slot that had no header |

A mark could change only with a record or a ballot. It now has a serial as well, which is safe because a ballot has one proposer.

## Options that lost (reasoned)

| Option | Why it lost |
|---|---|
| The reader takes a ballot, and the owner then drops its moves | It destroys the only copy |
| The owner checks the fragments again before it proposes its copy | They can go, and the verdict can come, between the check and the mark |
| Holders note that they have lent a fragment | The failures that lose the block erase the notes |
| An empty record or a new ballot announces a move | The first makes work for compaction, and the second interrupts the caller's pipeline |
| The manifest names a node that reads without a slot | Repair onto spare slots would need etcd, and a helper that dies later would spoil every proof in that extent |
| A former holder is struck off once it says that it has nothing | A paused steward's late Adopt and Restore can give it a fragment again |
| The flag alone, with four places | Five moves of one slot are usual for an old session, which could then never hear *lost* |

## The price

Each doubt now reads as *lost for now*. An owner that dies in a move leaves that extent so until the next resume. One that closes takes the announcement
back, unless it is rolling or those messages are lost. A helper that dies leaves one block so for six minutes, the longest that its job can take. A holder that restarts between
its ticket and the offer refuses that offer, since it may have testified meanwhile.

## What the model does not cover

The proof for a hidden block is a listing. Two races in it were first only reasoned, and independent testing then reproduced both in the simulator (W502).

| The race | The cure | Its test |
|---|---|---|
| A rebuild begins after its node's last answer, and reads from holders that all lose the record before they give their own. With k spare slots, the block is back | All are asked again after the last first answer. A node with a new incarnation starts that anew | `RebuildOnSpares.ThatBegins*` |
| `info`, `list` and `find` went by a mark from before their listing, and so missed an owner's move | A listing counts only once a mark has been confirmed after it. A handle that opens with a gap does that at once | `CompactedBlock.*OlderThanTheMove` |

Each costs one round trip, and only where headers are missing (reasoned). A listing still has no count of rebuilds. So it would miss a node that gets the only copy, hands it on,
and loses it again between two of its answers that are alike. That takes a damaged header, or a slot that is both adopted and wiped in that time, on top of the loss of all other holders.

## A stream and a block that was replaced

If a gap hid a block, and the owner overwrote it during a stream, the stream said *unavailable* and blamed a lack of memory, even with `skip_lost`. After a truncation it said
*not found*. It now says *lost for now*, and never *lost*, on which a caller would erase the new block. Where the old version is known and its fragments are missing, the stream
cannot tell whether they were lost or freed. That stays *unavailable*, and the message names both causes.
