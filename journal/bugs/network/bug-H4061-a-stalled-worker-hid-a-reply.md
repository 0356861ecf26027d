# H4061: a stalled worker let a timeout overtake a reply that had arrived

**Found by** a census of the tests, by a model. `WatchedSocket.AfterAStallAReplyThatHasArrivedGoesAheadOfItsTimeout` failed once in about 68,000 runs.

**Cause.** After a stall, the loop takes its sockets back from the workers and reads them before late timers fire. For that it posts itself a turn, unless
a flag says that one is posted. A worker sets that flag under the lock, and posts without it. If it lost its core in between, the timers went first.
A call could then time out, or be hedged, although its reply was there. That the one failure had this cause is an inference.

**Fix.** The loop posts its own turn whenever it takes sockets back. A second turn finds nothing to do.

**What lost.** Posting under the lock would hold it during a system call, for every report.

**What remains.** A connection is not read while a worker writes to it. So a worker that stalls within a write can still delay a reply beyond its timer.
That is from reading the code, and no run has shown it.

**Test.** `StalledWorker.DoesNotKeepTheLoopFromTakingItsSocketsBack` stops a worker within its post. It fails without the fix.
