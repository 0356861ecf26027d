# W80: an overtaken run wrote into a subgraph if runs shared a `RunControl`

**How it showed.** With a thread id that is no string, and one `RunControl` for all runs, an overtaken run was fenced, but its
subgraph remembered its input. Found by independent testing of the connectors, on `65c1063a`.

**The cause.** For such an id, LangGraph reads with a copy of the config, so subgraphs found their run by its control. The later
run had taken that entry.

**The fix.** The saver also puts the run into the config of LangGraph's loop, from which subgraphs get theirs.

**Tests.** `test_an_overtaken_run_adds_nothing_to_a_subgraph`.

**The cost.** One more walk of the stack for each run (reasoned).
