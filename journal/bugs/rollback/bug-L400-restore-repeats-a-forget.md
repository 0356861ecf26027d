# L400: a restore of etcd repeated a forget

**How it showed.** Five of 14 nodes were forgotten, and a snapshot was taken. They then started again, erased their arenas as they should, and
took new blocks. After a restore they found the old marks and erased their arenas a second time. `accept-restore` listed no loss, and all five
new blocks were *lost* (`test_changed_members.py`). The erasing and the epochs were designed apart, and each was right alone.

**A wrong guess.** The first test passed, although the nodes' counters showed two erasures. A roll gives new nodes the last slots, which are spares.
The test now stops three of the others while it writes.

**The same cause, found by reading.** Release 0.2.0 wrote one mark for an operator's forget and for a node whose address a new machine had taken. The
latter was told apart by a new flag, which old records lack. So after an upgrade such a node would have erased its fragments with no operator's word.

**The fix.** An operator's mark states its epoch, and has a node erase only in that epoch. Any other mark is like that of a displaced node: the node
keeps its fragments, is no proof of a loss, and can be forgotten again. The retracing waits for it as for a node that has joined after the snapshot.

**Not chosen** (reasoned). A note in the node's folder of the forgets that it has carried out would keep old marks as proof. But notes are written in the
background, the retracing could not know whom to wait for, and the marks of 0.2.0 would still erase.

**The cost.** After a restore or the upgrade, a block that lacks a node which was forgotten earlier is *lost for now* until that node is forgotten again.
The error names it.
