# W826: a salvage passed over a node that was starting

**How it showed.** In seed 56838314581 of the campaign, a recovery found six blocks where a salvage had just found fewer. That had been [put down to the checker](../../runs/long-runs-0.3.0.md). A model replayed it.

**The cause.** The only node with a mark answered that it was not ready, and the salvage settled for what the others remembered.

**The fix.** It asks again for up to 3 s while a node says so. Making the checker wait lost, since users would still get the shorter session. Waiting without a bound lost, since a salvage must work beside a node that never gets ready.

**Test.** `StartingHolder.IsWaitedForByASalvage`.

The other seeds of that list, and histories 56838294890 and 19003949, pass now. That proves little, since a seed's run changes with the code, and their checkers are as they were.
