# A test of the lab guessed how long its machines take to start

**How it showed.** `test_merged_records_give_the_whole_report` failed now and then. The outside review of `0f9f5e8`
found it. It failed again when it shared one core with 45 busy loops: the report had no figures for bare TCP.

**Cause.** The test chose the start time before it had launched its twelve machines. They had 8 s to start Python, and
22 s more to measure bare TCP, form a cluster, preload and inspect. A machine that is late leaves a step out, as it must
after a reboot, so on a busy computer the report lacked a part that the test asks for.

**Fix.** With `tools/lab follow --cued`, a machine says when it is ready for each step before the start, and waits for
an answer. The test answers once all twelve are ready, and chooses the start time last. Its workload, its fault and its
assertions are the same. It passed beside the same 45 loops (measured, one run).

**What it cost.** Bare TCP is no longer checked on machines that prepare by the clock. The rest of that way still is, by
`test_machines_with_several_nodes_inject_their_own_faults`. The timed part and the 20 s for closing still go by the
clock. Longer leads were not tried, because they would only have made the failure rarer.
