# H804: a partition and one reboot fenced owners whose sessions had their majority

An independent test of the real programs, by a model, found it.

**How it showed.** 14 nodes with disks were split seven to seven, and one rebooted. Owners reached both sides and went on writing. When the partition healed, up to 23 of 500 were *fenced*. Nothing was lost.

**Cause.** A steward saw one vote gone and seven nodes dead, and began a revival. The silent nodes returned during its first hearing. That showed enough disks, and nobody asked whether it also showed a majority.

**Fix.** A revival whose hearing finds a majority ends there, and the steward rolls as usual.

**An option that lost.** To wait for every slot that might still vote. Each revival beside a dead node would then wait out the hearing. So with three machines, one of which has rebooted, the answer of a returning third can still come too late.

**Cost.** None.

**Test.** `HealedPartition.*` fails without the fix, at each of the 20 lengths that were tried.
