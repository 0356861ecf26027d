# L23: a latest checkpoint needed bulk blocks after a worker had died

**How it showed.** A worker went back to an old checkpoint of a thread with a DeltaChannel, and was killed just after its new
checkpoint appeared. When three racks failed later, the thread was *lost*. Found by independent testing of the clients, on
`0f9f5e8`.

**The cause.** The saver stored the checkpoint first, and made its ancestors critical afterwards. Nothing finished that until the
next checkpoint. `delete_for_runs` had the same order.

**The fix.** Both now promote what the next head needs before it becomes the head.

**Tests.** `test_the_latest_checkpoint_survives_three_racks_after_a_worker_died_going_back`.

**The cost.** A worker that dies in between leaves some old blocks critical until the next checkpoint. No other attempt was made.
