# H802: under a cap, one slow node held back all repair

A model's review of `7c022a74` took it from the cost of L10's fix, and the simulator showed it.

**How it showed.** It is L10's story with `repair --cap`, even one of 1 GB/s. Three racks failed, and one new holder had a link of 1 Mbit/s. Three more racks, a minute later, destroyed 25 to 29 of 320 critical blocks in three runs of eight.

**Cause.** No node was judged while any cap was set, since a cap makes healthy nodes wait too.

**Fix.** The waits after which a node counts as slow grow by the time that the cap gives 192 such tasks, which are those of 16 sessions.

**A failed attempt.** With 48 tasks, a healthy node that served eight sessions passed for slow, and some of its fragments went to spare slots.

**Cost and limit** (reasoned). That can still happen to a node with a longer queue, as it can without a cap. No node is judged if the allowance is over 45 s, which for blocks of 2 MB is a cap below 9 MB/s:
a task that waits in a queue is given up after a minute anyway.

**Below that cap** the node now judges itself. A cap delays only the start of a job, so a fetch that then takes 5 s, and eight times what the cap allows for its bytes, shows a slow link. The node ends the job and says so.
A slow source can make a healthy node say that too, which costs it a minute in which spare slots are preferred. `CrawlingRepair.NorDoesItUnderAVeryLowCap` shows it.

**Tests.** `CrawlingRepair.NorDoesItUnderAnOperatorsCap` fails without the fix. `CrawlingRepair.ACapMakesNoNodePassForSlow` guards the other side.
