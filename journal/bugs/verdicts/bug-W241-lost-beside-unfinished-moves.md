# W241: a block is called lost although nodes that are up have enough of it

**Closed by [the two errors](../../decisions/verdicts/two-errors.md).** The trace showed a node that had decoded the block before the loss, and another that fetched its fragment from it 0.3 s after telling the reader that it had none. The verdict rested on that old answer. Now all are asked once more, and a node that is rebuilding says so. The test is `FinalLoss.ARebuildThatHasReadTheBlockKeepsItFromBeingCalledLost`. The rest is the entry from when it was open.

**How it shows.** In history 19004204, on `916811b` and on `3f380b0`, six of an extent's eight holders die within 11 s, at a tolerance of two, while repair is moving their slots.
A read 10 s later says *lost*, with `may_return`. By the checker's reading of the arenas, the two survivors and the new holders have what the block needs.

**The cause** has not been traced, and no fix has been tried. It has not been shown on real processes, and a fault of the checker has not been ruled out.

**Tests.** `DamagedBlock.IsNotCalledLost*` replays the history, and is expected to fail.
