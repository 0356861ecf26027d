# W619: the history followed the workers' clocks

**How it showed.** After a turn on a worker whose clock was behind, the history's first entry was not the latest, and going on from it dropped that
turn. Found by an independent test of the real programs, by a model.

**The cause.** The head went by place in the log, but listings and `before` by the checkpoints' ids, which are times.

**The fix.** `Thread.checkpoints` orders by place, and a subgraph's earlier state is found in that order too. Erased checkpoints keep their places,
so one may be a page's cursor. Plain places lost for one case: a run stores its namespaces in any order, so between those its own clock decides.

**Tests.** `test_order_of_history.py`.

**The cost.** None in reads. In what 0.2.0 stored, a listing of all namespaces is by place only within each, since its names have no writers.
