# A deleted run's answer came back (W193)

With a `DeltaChannel`, deleting two LangGraph runs one by one, oldest first, brought back the first one's answer.
An independent test of the clients found it on real processes.

**Cause.** `Thread.remove` spared writes from which a kept checkpoint is rebuilt, and did not note that their run was deleted.
When that checkpoint went, they were pending again.

**Fix.** Each spared record gets a mark, which is an empty block with a name, so other workers and copies of the thread have it too.
Every `delete_for_runs` erases the marked records that no checkpoint needs any more. A call that is cut short leaves marks or
erasures to be made, and repeating it finds both.

**Tests.** `test_runs_deleted_one_by_one_leave_no_answer` and `test_nor_if_the_thread_is_copied_*` fail without the fix.

**Cost** (reasoned). There is one more write for each spared record. So a call that frees nothing can fail as *full*.
An older saver ignores the marks and makes none, so a run
that it has deleted must be deleted again.
