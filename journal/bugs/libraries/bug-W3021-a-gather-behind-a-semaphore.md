# W3021: a `gather` behind a semaphore left a hole

A model's review of the limits that the documents admitted bounded a `gather` of appends with a semaphore, and stalled four of nine nodes. The session then held blocks 0, 5, 6 and so on.

**The cause.** A pipeline ended as soon as its failure had been raised to one task. The tasks that still waited for the semaphore began a new one.

**The fix.** A failed or cancelled write leaves a `Failure` on its handle (`_untold.py`). Every task that existed then has its next write refused, once, unless the error has come its way. It has if the task's own
write raised it, if the task was waiting for such a task, or if the error's traceback passes through the task. The task that `wait_for` makes on Python 3.11 stands for its caller.

The parent of a `gather` existed at the failure too, and must be able to repeat at once. Before Python 3.14, asyncio does not tell who waits for a task. So this reads three private attributes, and changes none: a
future's `_callbacks`, and a group's `_parent_task` and `_exiting`. If they go, the parent is refused once, and the tests say so.

| Weighed | Why not |
|---|---|
| The handle refuses until the caller clears it | Every program that retries would have to change |
| Refuse only tasks that are younger than the failed one | A pool of workers has older ones, and only default names show a task's age |
| A refusal counts as a new failure | Two workers would refuse each other for ever |

**What it cost.** Unrelated tasks that share a handle each get one *unavailable* after another's failure, also after *exists* or a cancellation. So does a caller that learns of the error only later and as a value,
or through a queue. A failure lists the loop's tasks, once in a turn of the loop for all handles. Each later write on that handle makes the check: 10,000 gathered
appends took 0.87 s of processor time after a failure and 0.60 s without one, measured once on a busy machine.

An independent test, by a model, found that the first fix refused tasks whose own writes had timed out together, since each cancellation forgot who had been told (H4144). A failure of a write that was already under way now keeps
that list. If this mechanism causes another bug, replace it and do not patch it.

**What is left.** A task that is made after the failure is independent of it, and so is one that `shield` makes then. So are the tasks of another thread.

**Tests.** `python/tests/test_waiting_tasks.py`. Nine of its cases fail without the fix, and the others show that callers can still repeat.
