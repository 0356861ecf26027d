# W230: a resumed step followed the routes of two tries

A graph is invoked twice with the config of an update, so a finished task runs again, and chooses another route.
Its neighbour asks a question. After the answer, the nodes of both routes ran. LangGraph's savers follow only the first.
It took no fault and no `DeltaChannel`. Independent testing found it, and [the fix of L210](bug-L210-hidden-writes-of-a-run.md) caused it.

**The cause.** Each run's record added the channels that its task's earlier writes lack, and each route is a channel of its own.
Random graph 67 differed from the reference saver for the same reason.

**The fix** lets a run add channels only while its own child is rebuilt.

**Test.** `test_a_task_that_ran_twice_leads_to_one_route` fails without the fix.
