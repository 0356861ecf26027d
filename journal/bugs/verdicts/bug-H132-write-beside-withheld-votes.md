# H132: a write timed out beside withheld votes

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

**How it showed.** Random history 155 failed as *hang* on `4328405`. A minute after a restore of etcd, a demotion was *unavailable* after 30 s. Seven nodes were
partly cut off, so some surveys took minutes, and four of the open extent's nine nodes still withheld their votes. The other five were a majority, so a resume worked.

**The cause.** A slot that withholds its vote takes no record either, and a record needs more slots than a majority. An owner rolls when too few slots are fit for
a write, but it counted only those that were gone, full or silent. These four answered at once, so it asked them again until its deadline.

**The fix.** A slot that still withholds its vote 150 ms after the record was sent counts as unfit, provided that the others are a majority and so can close the extent.
The same nodes may take slots of the new extent, because only older votes are withheld.

**Why it is safe.** An owner may roll at any time, and the roll rests on the votes of a majority that is not withheld.

**An option that lost.** If such slots counted as failed everywhere, one late survey would make every busy session of that node roll. They count only for a write that is stuck.

**Tests.** `WithheldVotes.*`, of which two show that no needless roll is made.

**The cost** (reasoned). A write that would have waited for a late survey now costs a roll.
