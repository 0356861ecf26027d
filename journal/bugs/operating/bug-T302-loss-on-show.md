# T302: the count of lost blocks was above zero after only two racks had died

**The cause is not proven.** One way to get there is mended.

**How it showed.** Two of 24 racks died under thousands of sessions of one critical block each, all on one machine. `shardkeep_blocks_lost` then showed 39
for a while, and 64 in another run. Both came after deletions and a restart.

**Attempts to repeat it.** Two runs on four cores had 8,000 and 16,000 sessions, 2,000 and 4,000 deletions, a restart, and a line in the log wherever a steward or the
sweeper counts a loss. Neither counted any, and in neither was a live node taken for down. Reading the code found no way for a deleted session to be counted: its
scan ends with *not found*, or with an unknown end, which counts nothing while its voters are up.

**What does give it** (simulated). If three more of a block's holders are down and silent for a moment, as on an overloaded machine, the passes of that moment rightly
count it as lost. A steward runs 16 at once, and 64 is four times that. When the nodes were back, those sessions went to the end of the steward's queue, which took over
a minute in the larger run. So the loss stayed on show, and its repair waited too.

**The fix.** A session with lost blocks goes first once its nodes have changed. In `RepairTest.ALossThatHasEnded*` the count ends within 8 s, where it took 16.

**If it comes back,** compare `shardkeep_membership_down_total` with the number of nodes that died.

A later run had 3,000 sessions on 16 racks and overloaded cores, with 300 deletions, a restart of all nodes, and two racks dead straight after it. None of 40 reports counted a lost block.
