# W131: `skip_lost` marked an intact block as lost

**How it showed.** Seed 9002436 of the campaign failed on `69e8d8b`, in a run of fresh seeds. A stream on a read-only handle marked a block as lost for good,
although no holder of the version that it knew had failed. It has been shown only in the simulator.

**The cause.** The block had been overwritten, so the reader had to find the end of the log to learn of the new version. That end was lost
meanwhile, and the stream took every *lost* for a verdict on its block. The block could still be salvaged.

**The fix.** A stream skips only an error that names a block. Any other ends it, as it would have at its start. No other attempt was made.

**Tests.** `SkippingLostBlocks.ALostEndOfTheLogEndsTheStream`.

**The cost.** None.
