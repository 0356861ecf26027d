# L608: the next owner's truncation claimed a protection that was not there

**How it showed.** A worker died in `truncate`. The next owner repeated the call and was told *protected*, and three racks then destroyed every critical
block. Found by an independent test of the real programs, by a model.

**The cause.** Only the handle that had truncated knew that parity was owed.

**The fix.** A resumed handle starts as owing, unless its window can hold no returned block. A note in the mark lost: sessions of 0.3.0 would lack it.

**What it cost.** The first truncation after a resume waits for one pass of the steward, even if it brings nothing back.

**Test.** `TruncatedWindow.IsNotCalledProtectedByTheNextOwnerEither`.
