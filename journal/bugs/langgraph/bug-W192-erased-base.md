# A run on an erased checkpoint returns a question (W192)

**How it showed.** A LangGraph run whose checkpoint `delete_for_runs` erases meanwhile can return a question that the thread does not ask.
An independent test of the clients found it on real processes.

**Cause.** `put_writes` accepts an erased base, which is meant for late writes after a prune. Nobody reads the interrupt that it stores.

**Fix.** It refuses a run's writes on an erased checkpoint unless the run has gone past it.
The run's next checkpoint would be refused too.

**Test.** `test_a_run_on_an_erased_checkpoint_is_fenced` fails without the fix.
