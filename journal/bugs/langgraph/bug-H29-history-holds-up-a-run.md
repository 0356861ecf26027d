# H29: a reader of lost history held up a run

**How it showed.** While three racks were frozen and `get_state_history` went through lost checkpoints, a turn on the same saver
took 2.2 to 3.6 s in place of 0.03 s. Found by independent testing of the clients, on `0f9f5e8`.

**The cause.** Reads and writes of a thread shared one lock, and a read of a lost block waits for its verdict.

**The fix.** A listing, or a read of a named checkpoint outside a run, has the lock only while it looks up where the checkpoint
is. Stored bytes change only by pruning, which the read notices, and then it begins again.

The first attempt gave such reads a handle of their own. Further testing showed that opening it needed etcd, and that a run's
DeltaChannel used it too, so it was taken out.

**Tests.** `test_a_reader_of_history_does_not_hold_up_a_run` and
`test_a_reader_of_history_does_not_hold_up_the_rebuilding_of_a_channel`, which stall the read in the decoder, so that they measure
no time.

**The cost.** There is none.
