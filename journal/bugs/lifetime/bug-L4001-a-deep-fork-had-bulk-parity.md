# L4001: the 33rd fork of a line lost its inherited blocks to three racks

An independent test of the forks on real processes, by a model, forked the last of 32 generations 24 times, and cut the power of three racks. Four of the children were *lost*, while their snapshot still read whole.

**The cause.** A fork with too many ancestors is a copy. Unless that was forkable itself, it stored each block by its class, though inherited blocks are promised the parity of critical ones.

**The fix.** The copy's manifest has `copied_blocks`. The owner and repair treat so many first blocks as they treat `critical_first`, and callers still see each block's own class.

| An option (reasoned) | Why it lost |
|---|---|
| Pin the blocks | They would count as critical, so a resume would wait for all of them |
| Make every copy forkable | It would free late, and could not be replaced |

**What it cost.** A field of the manifest. Such a copy takes 1.5 bytes for each byte at those indexes, also once it has overwritten them.

**Tests.** `Forking.TheBlocksOfACopyOutliveThreeRacksAsInheritedOnesDo`.
