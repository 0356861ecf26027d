# W3012: `/ok-to-stop` counted on a node that had missed the change of authority

An independent test of the operator's tools, by a model, found it in `39d4699b`. The new files missed one of three nodes. The HTTP port allowed another to stop, and new clients then got *lost for now*.

**The cause.** A node checked its certificate only against its own `ca.pem`, and both were old. The other nodes' connections to it stayed open.

**The fix.** Each node's answer to a survey has a digest of its authorities, whatever their order. One that differs from most is an objection and an alarm, by the same code as for token keys.
Together with each node's own check, that shows that all accept each other's certificates.

**What it cost.** No node may stop while a new `ca.pem` is being copied, except those that differ.

Such a refusal took 8.5 s, as did those for keys and clocks: with no member to ask again, the survey waited out four empty rounds. It now ends at once.

**Test.** `test_nodes_do_not_count_on_one_that_has_missed_a_new_authority`.
