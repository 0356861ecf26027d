# W132: a read beside `delete_for_runs` gave a state that had never existed

**How it showed.** `get_state` returned the deleted run's checkpoint, with a `DeltaChannel` that lacked that run's writes. It did so in 25 to 45
of 200 deletions, with no fault. Independent testing of the connectors found it, on `69e8d8b`.

**The cause.** Since [W75](bug-W75-deleted-runs-writes.md), a deletion also erases the run's writes on the checkpoint where it began. A reader goes
through the ancestors one by one, so it could read the run's checkpoint before the deletion, and that parent after it.

**The fix.** When it has been through the ancestors, the reader checks that all those which it needed are still there, and otherwise raises
*not found*. Checkpoints are erased before writes, so a view that lacks the writes lacks the checkpoint too. No other attempt was made.

**Tests.** `test_a_read_that_the_deletion_of_its_run_overtakes_gives_no_state`.

**The cost** (reasoned). Rebuilding a `DeltaChannel` takes one more round trip.
