# H3039: busy nodes starve the clients on their machine (open)

A census of tests that fail now and then, by a model, found it on `39d4699b`.

**How it showed.** On overloaded cores, a test with 24 nodes and 250 resumes failed in 5 runs of 6. One client's thread waited for a core for 9.9 s of 10.5. No data was lost. A single node on a machine does less harm.

**Cause.** A node takes nice -10 while the cores are busy. It gives way to [an etcd on its host](../membership/bug-H1012-nodes-starve-etcd.md), but not to clients.

**Proposed cure (untried).** Give up the raised priority while neighbours starve, or raise it only on request. Either must be measured against [its gain](../../decisions/flow/scheduler.md).

**Test.** There is none yet, and it has not been tried on 0.4.0.
