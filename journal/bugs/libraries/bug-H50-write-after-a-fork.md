# H50: in C++, a write in the child of a fork could hang

**How it showed.** A process forked while another thread was starting a write. A write on the inherited handle then hung in the child,
where it should have failed as *invalid*. Independent testing of the clients found it.

**The cause.** The fix of [W22](../log/bug-W22-pipelines-of-two-threads.md) took a mutex before the call had checked for a fork, and the thread
that held it did not exist in the child.

**The fix.** The child neither uses nor destroys a handle's table of pipelines.

**Tests.** `Fork`, which stops the writing thread at each of its allocations in turn, and forks there. A first test that forked 300 times beside
busy writers never met the lock.

**The cost** (reasoned). Each write asks for the process's id once more.
