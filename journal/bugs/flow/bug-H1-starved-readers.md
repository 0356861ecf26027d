# H1: some threads of a pool of readers were never served

**How it showed.** With 64 threads reading on a saturated link, a few were served all the time, and the others failed as
*overloaded*. In order, each read would have waited for a second. The outside review of `0f9f5e8` found it.

**The cause.** A standing backlog serves the newest call, and the thread that has just been served is the newest. A pool
of critical readers starved bulk reads in the same way.

**The fix.** Serving the newest first helps only while a backlog grows or shrinks. A pool's does neither, so such a steady
backlog is served in order. So is one that has no new call left, as when the pool ends its work. [The internals](../../../docs/internals/lateness.md#too-many-calls)
have the rules. They change only the order of reads that have not begun, so no answer depends on them.

**What failed.** The first fix gave every fourth turn to the oldest call. That rule remains, but alone it still failed one read in
seven when a round took half of the timeout. Serving always in order would keep new calls late for a whole timeout after every overload.

**Tests.** `PoolOfReaders.*`, `test_no_thread_of_a_pool_of_readers_is_starved` and `Flood.APoolOfCriticalReaders*`. Their twins
`OpenLoop.*` and `Flood.LateCriticalReads*` show that goodput holds, and that new calls are soon timely again.

**The cost** (reasoned). Beside a pool, a new bulk read waits for a round like everybody else. A backlog that shrinks by less than one
call in eight turns counts as steady too. So a process that is still seven eighths busy after an overload stays late until that backlog
is gone. Critical reads that are late already share the turns with new bulk ones. A pool whose round takes nearly the whole timeout is
overloaded, and is told so.

## Goodput and recovery under overload

The first fix was suspected of lowering goodput, since it had measured 65% and 73% against 76% and 88% on `0f9f5e8`. A comparison with
single fixes switched off does not bear that out. It ran six clusters with TLS side by side, each on four cores of an otherwise idle
machine. Either one machine with its clients got up to eight times its usual calls, or all nodes shared one core and got them.

| | One machine: worst goodput (the aim is 70%) | The nodes: timely again after (the aim is 10 s) |
|---|---|---|
| `0f9f5e8` | 64%, 63%, 63% | 15 s |
| Every fourth turn for the oldest | 57%, 72%, 65% | 20 s |
| The same code without those turns | 63%, 60%, 68% | 20 s |
| Without those turns and without the fix of H6 | 70%, 68%, 66% | 20 s |
| A steady backlog in order | 66%, 56%, 66% | 20 s |

So on these cores every version missed both aims. The slow recovery had two causes, which are now removed. New bulk reads waited behind
all the critical reads that the overload had left. And writes gave way to any waiting read, however late, so their own backlog hardly shrank.
`OpenLoop.GoodputHoldsAsTheLoadRises*` and `FlowTest.AtSlowHoldersWrites*` show the two.

With both removed, one run on a busy machine was timely again after 10 s, where the run before the change had not recovered in 25 s. Its
goodput was 88%. What remains is the time that the backlog of writes needs, which depends on the speed of the core. Later runs on an idle machine
[took 12 to 16 s](bug-H70-H71-overload.md), as `0f9f5e8` did.

**The goodput of one overloaded machine is not improved,** and still lies around its aim. Its worst five seconds are the first of the highest
load, when its tunnel drops one packet in seven. Fewer pieces in flight for reads or for writes, and no hedges while calls wait, brought no gain
that stood out from the noise.
