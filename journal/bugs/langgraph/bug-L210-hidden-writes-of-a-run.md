# L210: leftover writes hid a run's write to a DeltaChannel

`invoke` returned a state with its write to a `DeltaChannel`, and the stored state lacked it. Independent testing found two ways.
In one, a worker with `durability="exit"` dies between its writes and its checkpoint, and the next such run writes to another channel.
The other needs no fault: an update stands in for a node that asks, and somebody later answers at that old checkpoint.
LangGraph's `InMemorySaver` has the same rule for repeated writes, and loses the write in the first way too.

**The cause.** This is the rest of [L190](bug-L190-hidden-update.md). Both records have one task id, and the first counts at each position.
Only an update's record was marked `adds`.

**The fix** lets a run add its channels while its own child is rebuilt, except for the null task, whose writes repeat in place.
Pending writes and direct calls keep LangGraph's rule.

**Tests.** `test_a_dead_runs_writes_hide_none_of_the_next_run` and
`test_an_update_hides_no_later_answer_to_the_question_that_it_skipped` fail without the fix.

**A first attempt** marked every run's record, which merged pending writes too, and caused [W230](bug-W230-routes-of-two-tries.md).

**The reference.** Of the random graphs 0 to 169 that were run, only 113 differs from the reference saver, which still has this bug there. It is not among those that run by default.
