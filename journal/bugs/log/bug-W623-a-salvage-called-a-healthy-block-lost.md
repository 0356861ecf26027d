# W623: a salvaged handle called a healthy block lost

**How it showed.** A session was opened with `salvage` while its owner lived. After an overwrite, that block read as *lost*.
Found by an independent test of the real programs, by a model.

**The cause.** A salvaged log never advances, so the proof was about a version that had been freed.

**The fix.** Before it reports a loss, such a handle salvages the session again (`LaterLog`). A block that has changed since is *unavailable*, with the
advice to read the session again.

Not freezing a log whose end is known lost: a handle that is opened during an outage would still be wrong once the owner is back.

**What it cost.** A verdict on a salvaged handle takes one more round and a read of the manifest, which concurrent reads share.

**Test.** `SalvagedHandle.DoesNotCallABlockLostThatALiveOwnerHasChanged`.
