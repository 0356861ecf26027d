# H240: a read of a damaged block can time out in place of a verdict

**Closed by [the two errors](../../decisions/verdicts/two-errors.md).** The trace of the seed showed three waits of 3 s in a row. Each change of the holders began the read again, which then waited for a node that had already said no and had since been replaced, and once more when that node lost its address. A read now remembers who has said no, and skips forgotten nodes. The test is `FinalLoss.AReadDoesNotWaitAnewForAHolderThatDiesAfterSayingNo`. The history was not traced. The rest is the entry from when it was open.

**How it shows.** In seed 18020281 of the campaign, on `916811b`, a block is lost beyond its tolerance, and another handle is told so. A read-only handle's read of it is
*unavailable* after 10 s, although no rack is out. Meanwhile an operator replaces nodes, one holder's address answers for another node, and the session rolls every 3 s.
In history 19003949, reads are still *unavailable* a minute after all faults have healed. That one fails on `3f380b0` too, and may have another cause.

**The cause** has not been traced, and no fix has been tried. It has not been shown on real processes.

**Tests.** `DamagedBlock.GetsAVerdictInTime` replays the seed, and is expected to fail.
