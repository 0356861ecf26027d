# Life after a loss or a recovery

Compaction now goes on around whatever is lost, and leaves just those extents that a lost block still needs. A slot
stores that a recovery has ended its vote, and whatever frees memory states the count of recoveries that its sender knew.

## The problem

Compaction stopped at the first block that it could not read, and did nothing while any header was missing. On 14 real
nodes with 112 MiB, a session with 70 KB of blocks and one lost block ended *full*. A recovered session kept its lost
extent even after a truncation to nothing, and every resume waited 3 s for its headers. The simulator had found neither,
because it removed a session as soon as it had lost anything.

## What to do with a lost block's extent (reasoned)

| | |
|---|---|
| Move a record that says *lost*, and drop the extent | The smallest session. But silent holders may return, and *lost* is never stored (R11) |
| Move the readable blocks out, and keep the extent | It frees nothing, because headers go only with the whole extent |
| Choose victims at random, so that some attempts succeed | No state, but with many lost blocks most handles would wait for a read that fails |
| **Pass the extent over, and do not count it as due** | A session keeps at most the extents that it had at the loss |

A handle that is open for one turn cannot wait for a read to fail. So an extent is passed over if the listings and the
gateway's presumed deaths leave one of its blocks fewer than k holders, or if a read has failed. A long-lived handle
tries one such extent again for each roll.

A gap needs no record of its own. Its extent's mark states the lowest block that it changes, which says both which
blocks it may hide and when it hides none.

While a gap does hide a block, every resume used to wait 3 s for it, even though all its holders had answered. A listing
now ends once they have, and a linearizable read shows that they are still the holders. It still waits for a silent
holder: a resume that did not would describe blocks as lost, and allow their names again, on a cluster that is only slow.

The first version asked that no outline name a missing record. The simulator's new long-lived session (`survivor.h`)
refuted that in 15 seeds of 1,500: a header can survive while the link to its run does not, and then stays unseen however
often it is fetched. It is now enough that the holder has sent it.

## Ending a vote (reasoned)

A closed mark could have been stored in place of the old one. But the node would have had to invent a ballot for it, and
a salvage would have preferred it to marks that were really proposed. A flag in the vote leaves the mark as it is, and
the slot answers as a later incarnation does, which every caller already handles.

Nodes that have not run since a forced recovery cannot know of it. If they are a majority of the old slots and etcd is
restored from before the recovery, nothing is left that could tell.

## Late edits (reasoned)

A seal, a reservation and a deletion already name the open extent, which a recovery changes. An expiry compares the whole
manifest. That left drops, changes of holders and releases. The first two now compare the count in etcd. A release does
not pass through etcd, so its holder compares with its copy of the manifest. To close that window, a recovery would have
to reach every holder of every sealed extent, just when many are down. The window can only make a block *lost*, as the
same release would have done a moment before the recovery.
