# W4143: tasks that are made behind a semaphore still leave a hole (open)

An independent test of [the fix of W3021](bug-W3021-a-gather-behind-a-semaphore.md), by a model, found it in 0.4.0.

**How it showed.** With no fault, write 1 of four failed with *exists*, and the session then held 0, 2 and 3. That happened if the task behind the semaphore wrote through an inner `gather`, and if a producer took the semaphore and then called `create_task`. That fix also has a cost in two more shapes: the caller of `as_completed`, and one that cancels the pending tasks of `asyncio.wait`, has its next write refused once.

**Cause.** `refuse_if_untold` lets a new task stand for its waiter only through `await` and `wait_for`, and never for the task that made it.

**Proposed cure (untried).** For the inner `gather`, follow its waiter too. The producer needs a task's maker, which asyncio does not show. The mechanism has caused one bug already, so replace it and do not extend it.

**Test.** `test_tasks_that_are_made_behind_a_semaphore_leave_no_hole`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
