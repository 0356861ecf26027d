# W25: an overtaken run went on in a subgraph of a subgraph

**How it showed.** A stalled run woke up after another had finished its step, and stored all the steps of an inner agent again.
Found by independent testing of the clients, on `0f9f5e8`.

**The cause.** A write was checked against its own namespace and the top one, but not against those in between.

**The fix.** [The rule for runs](bug-W19-overtaken-runs.md) counts a write in any namespace.

**Tests.** `test_an_overtaken_run_adds_nothing_to_a_subgraph_of_a_subgraph`.

**The cost.** It is that of the rule. No other attempt was made.
