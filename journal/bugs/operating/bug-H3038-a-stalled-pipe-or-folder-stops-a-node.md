# H3038: a full pipe of the log, or a hung folder of settings, stops a node (open)

A test of what shardkeep assumes of its machines and of etcd, by a model, found it on `39d4699b`.

**How it showed.** With full pipes behind the nodes' standard error, all seemed well until three racks failed. The survivors then logged a line and blocked, and 100 of 100 resumes failed. With the file of `--config` on a share that hung, 20 of 20 resumes failed, although all data was in memory.

**Cause.** The log is written on the node's one thread, and `WatchedFiles` reads its files there every two seconds. The files of TLS go through the same class, in clients too.

**Proposed cure (untried).** Give the log a queue that drops lines, and read watched files on a thread of their own.

**Tests.** `test_sessions_resume_after_three_racks_have_failed` and `test_sessions_are_served_while_the_share_hangs`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.
