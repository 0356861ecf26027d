# W26: in C++, a pipelined chain left a hole if another thread wrote

**How it showed.** An append failed, and the next of its chain was stored in its place, in 20 chains of 20. Found by independent
testing of the clients, on `0f9f5e8`.

**The cause.** Any thread's write without `pipelined` began the handle's one pipeline anew.

**The fix.** It is that of [W22](bug-W22-pipelines-of-two-threads.md): each thread continues its own pipeline.

**Tests.** `BadInput.APipelineLeavesNoHoleWhileAnotherThreadWrites`.

**The cost.** See W22. No other attempt was made.

**What further testing found.** By reading, a chain that goes on in callbacks is not tied to the thread that began it, so it could
still join another thread's pipeline. That is [W50](bug-W50-chains-of-callbacks.md).
