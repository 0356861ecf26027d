# W50: in C++, a chain of writes that went on in callbacks could leave a hole

**How it showed.** An append failed, and a `pipelined` append that a callback made later was stored in its place. In other chains such an
append failed for the old error of another chain. So did the first `pipelined` write of a new thread. Independent testing of the clients found
these, after [W26](bug-W26-pipelined-chain-beside-a-thread.md).

**The cause.** A pipeline belonged to a thread's id. All callbacks run on the client's thread, and the system gives a new thread the id of one that has ended.

**The fix.** Each call of a handle notes its caller's pipeline, and its callback runs in that one. A pipeline that a callback begins goes on in
the callbacks of the calls that it makes. Each thread has a number that is never reused. The table is still keyed by the system's id, so
that it does not grow with every thread that has ever written.

**What remains.** The library cannot see a chain that the application hands to another thread, or to the callback of another handle. As
documented, that write continues the last pipeline of the thread that makes it, or else the handle's latest. That is [W105](bug-W105-chain-handed-over.md).

**Tests.** `ChainOfCallbacks`, and `BadInput.ANewThreadDoesNotContinueThePipelineOfOneThatHasEnded`.

**The cost** (reasoned). Every call of a handle takes a mutex three times more, and makes one more allocation.
