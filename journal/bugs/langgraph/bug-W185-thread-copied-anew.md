# W185: a run was not fenced if its thread was copied anew from the same source

**How it showed.** A thread was a copy of another. While a run with `durability="exit"` was on it, a second worker deleted it and made the copy again. The run succeeded, and its turn was in
the new thread. Independent testing found it on real processes, on `91c40b6`, as what the fix of W169 had left.

**The cause.** Such a run has only read so far. It knew a deletion by the thread's length and newest record, and those are the same in the new copy.

**The fix.** Each copy ends with an empty block that has a random name, and a run is fenced if the thread's latest such name has changed.

**Tests.** `test_a_run_on_a_deleted_thread_adds_nothing_to_a_new_copy_of_its_source`.

**The cost** (reasoned). A copy takes one more append. Earlier builds ignore that block, and the copies that they make have none of their own.
