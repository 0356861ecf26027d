# L180: members whose addresses older members had taken counted as gone for good

Found by independent testing on real processes.

**How it showed.** All of 14 nodes were stopped. Seven started again at the addresses of the other seven, which were late. `status` said
"7 of 7 up", and `ok-to-stop` and `/readyz` let a rolling reboot pass through all seven. When the others started, every session was lost.

**Cause.** Any later registration at a member's address replaced that member, and had it forgotten ([H10](bug-H10-ghost-member.md)). That rule
was meant for new machines. An older member that restarts there says nothing about the one that had the address.

**Fix** ([R15](../../../docs/internals/protocol.md#r15)). A record replaces only those that registered at its address before its node was new. Later records
carry that revision while the node keeps the address, and 0 once it has moved. So a member that takes its own address back replaces nobody either.

The displaced member is then an ordinary one that is down, and every rule waits for it as usual. Two members may thus have one address.
The node that was really there also accused the other once, for older releases that did not poll it. That went with wire version 4.

**Why it is safe.** Fewer members count as gone, so nothing new is freed or trusted. Requests name their node ([L5](bug-L5-whom-a-request-is-for.md)),
so those for the displaced member are refused. Whom a record replaces still follows from the records alone.

**An option that lost.** Marking only the records that have moved would miss a member that returns to its own address after another has had it.

**What stays.** A new machine replaces whoever had its address, as documented. A node counts as new if etcd had no record of it when it started, which
after a restore includes those that joined since the snapshot ([L67](../rollback/bug-L67-forgotten-members-after-a-restore.md)). Nodes of the last release keep the old rule,
so during an upgrade only the newer ones list a displaced member, and accept `forget` for it.

**Tests.** `DisplacedMembers.*`, with twins in which the members are forgotten or new machines take their addresses, and `MembershipTest.AMemberThat*`.

**Cost** (reasoned). The record of a member that has restarted has one more field, of 3 to 8 bytes. A member that is gone for good must now be forgotten by
the operator if only an older member has its address. A member that advertises another's address by mistake still raises its alarm, but is usually no longer
replaced, so it is suspected like any node that cannot be called. A client of the last release may say *unavailable* instead of *lost* while a displaced holder is down.
