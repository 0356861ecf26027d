# H6: a lost session held up a healthy one

**How it showed.** A process read or wrote a session most of whose nodes were silent. Its calls for another session then
took 4 to 12 s. The outside review of `0f9f5e8` found it.

**The causes.** Pieces for the silent nodes filled the shared window, and left it only when the budget paid for their
hedges. Only answers refill the budget, and a full window asks nothing. The process also blamed itself, and so started no
read while 16 were in progress.

**The fix.** A piece that keeps others waiting leaves the window for free if its holder is silent and another node has
answered a later request within 0.1 s. A process that is cut off gets no such answer, so it is as cautious as before.
A flow that has stood still for half a second pings for that evidence without paying.
And a process that blames itself still starts a read whenever no piece is due.

A first attempt looked only at a full window. It passed in the simulator, and took 4.7 s on real processes: a flow also
stands still when it drains its queue, as it does every 1.5 s, and a single silent piece kept that from ending.

**Tests.** `ReadsOfALostSession.*`, `WritesToALostSession.*` and `*writes_of_a_healthy*`. The `Strain` suite is their twin.

**The cost** (reasoned). Such hedges and pings are not limited by the budget.

**A bug of the first fix.** It applied to repair's pieces too, and a block that takes minutes to fetch was then not rebuilt in time
(`Order.ABlockThatTakesMinutesToFetchIsRebuiltAllTheSame`). Repair is now left out.
