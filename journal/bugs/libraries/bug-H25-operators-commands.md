# H25: one rack could block operators' commands, and a frozen node repeated an old one

**How it showed.** `repair --resume` failed while the first rack could not reach etcd. A node that woke up paused repair
again. Found by the outside review of `0f9f5e8`.

**The cause.** Commands went to the first three nodes by name, and nothing made a late copy harmless.

**The fix.** A command asks nodes of one rack after another, in a random order, until its timeout. Each copy names the
revision of the settings that it follows, and the swap in etcd is refused if they have changed since. Every command that
succeeds writes the settings, even unchanged, and so outdates all earlier copies. A refusal brings the present revision, with
which the command asks again. `forget` names the member's registration in the same way. A deadline in the request lost,
because it would rest on clocks.

**Tests.** `test_repair_can_be_resumed_while_one_rack_cannot_reach_etcd`,
`test_a_frozen_node_that_wakes_up_does_not_undo_a_later_command`, and `Admin.*`, which send late copies by hand.

**The cost,** by reasoning: three new fields in messages, and a member list in each answer. Without etcd, a command in a
large cluster now takes its whole timeout to fail.
