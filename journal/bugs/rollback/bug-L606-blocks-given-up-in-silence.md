# L606: `--without-newer-nodes` gave up blocks, and named nothing

**Found by** an independent test of the real programs, by a model.

**How it showed.** The command advised the flag, then said "Lost: 0" and listed no session. Critical blocks could not be read.

**Cause.** The blocks were lost through [L604](bug-L604-copies-forget-drops.md). Retracing saw that an extent lacked its slots, and waited for that reason.
But the manifest recorded only whether the log's end was cut short, and "Lost" counted only sessions of which nothing was left.

**Fix.** [The safeguard](../../decisions/rollback/rollback-safeguard.md) counts the blocks that cannot be read, and the manifest keeps that number. Every run names such a session,
and counts it as lost. Recording only that slots were lacking lost (reasoned): it would name sessions that are whole, and miss a block that lacks
fragments while all slots are there.

**Cost.** See that entry.

**Tests.** `Safeguard.Names*`, `Pasts.RepeatTheDropOfAnExtentThatWasSealedInTheSnapshot` and `test_a_session_whose_blocks_are_given_up_is_named_and_counted`.
