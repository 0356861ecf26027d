# H240: a read of a damaged block can time out in place of a verdict (open)

**How it shows.** In seed 18020281 of the campaign, on `916811b`, a block is lost beyond its tolerance, and another handle is told so. A read-only handle's read of it is
*unavailable* after 10 s, although no rack is out. Meanwhile an operator replaces nodes, one holder's address answers for another node, and the session rolls every 3 s.
In history 19003949, reads are still *unavailable* a minute after all faults have healed. That one fails on `3f380b0` too, and may have another cause.

**The cause** has not been traced, and no fix has been tried. It has not been shown on real processes.

**Tests.** `DamagedBlock.GetsAVerdictInTime` replays the seed, and is expected to fail.
