# W235: a step followed the routes of a task and of its update

A task has finished while its neighbour asks a question, and `update_state` gives it a result with another route.
Then the worker dies before the update's checkpoint, or somebody goes back to the question and skips it. The nodes of both routes ran.
LangGraph's savers follow only the first. Independent testing found it on real processes.

**The cause.** This is the rest of [W230](bug-W230-routes-of-two-tries.md). Since the fix of [L190](bug-L190-hidden-update.md), an update's
record added the channels that its task's earlier writes lack, even to pending writes, and each route is a channel of its own.

**The fix** lets an update, like a run, add channels only while its own child is rebuilt. The mark `adds` is still written, for older workers.

**Cost.** Older workers still apply the added channels of an update that died. If one has gone on from such an update, older and newer
workers rebuild those `DeltaChannel`s differently. The same holds if a newer one has.

**Test.** `test_an_update_adds_no_second_route_to_a_finished_task` fails without the fix.
