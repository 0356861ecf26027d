# H1: some threads of a pool of readers were never served

**How it showed.** With 64 threads reading on a saturated link, a few were served all the time, and the others failed as
*overloaded*. In order, each read would have waited for a second. The outside review of `0f9f5e8` found it.

**The cause.** A standing backlog serves the newest call, and the thread that has just been served is the newest. A pool
of critical readers starved bulk reads in the same way.

**The fix.** Once a call of either class has waited for half a second, every fourth turn goes to the oldest.

**Tests.** `PoolOfReaders.*`, `test_no_thread_of_a_pool_of_readers_is_starved`, and `Flood.APoolOfCriticalReaders*`.

**The cost** (reasoned). While there is an old backlog, new calls get three quarters of the turns, and not all.

**What remains** (reasoned). A read waits up to four times as long as it would in order. So a pool that needs more than
about a quarter of the timeout to give each thread one block can still be told *overloaded*. Serving strictly in order
would keep new calls late for a whole timeout after every overload.

**Still open.** That remainder shows in the simulator. With 256 readers that would each wait 16 s in order, and a timeout of 30 s,
about one read in seven fails. `PoolOfReaders.HasNoneThatStarvesIfARoundTakesHalfOfTheTimeout` is expected to fail.

**Measured afterwards: less goodput under overload.** One machine of a cluster with TLS got up to eight times its usual calls. Its worst
goodput was 65% and 73% on `8b15849`, against 76% and 88% on `0f9f5e8`, and the aim is 70%. All four runs were timely again within 2 s, and
no call failed. The turns of the oldest calls are the likely cause, but nobody has separated this fix from the others. In one more run on
`8b15849`, whose cores were busy with a compiler, the goodput fell to 14% and 64 calls failed.
