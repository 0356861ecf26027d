# H29: a reader of lost history held up a run

**How it showed.** While three racks were frozen and `get_state_history` went through lost checkpoints, a turn on the same saver
took 2.2 to 3.6 s in place of 0.03 s. Found by an independent tester of the clients, on `0f9f5e8`.

**The cause.** Reads and writes of a thread shared one handle and its lock, and a read of a lost block waits for its verdict.

**The fix.** Listings, and reads of named checkpoints outside a run, have a read-only handle of their own.

**Tests.** `test_a_reader_of_history_does_not_hold_up_a_run`, which stalls the read in the decoder, so that it measures no time.

**The cost.** A saver may keep two handles for a thread. No other attempt was made.
