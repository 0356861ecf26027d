# H609: nothing revived while one of three machines stayed dead

An independent test of the real programs, by a model, found it in `7c022a74`.

**How it showed.** Three machines with disks lost power, and two came back. Every session stayed *lost for now*. The manual advised `forget`, which gave up the third machine's data and revived nothing.

**Cause.** Two disks were enough to testify, but the revival's new extent needed three racks. So did that of `recover`.

**Fix.** Both do with the racks that are up, by the rule of [L702](bug-L702-votes-beside-dead-racks.md), which has the options and the cost. No `forget` is needed.
The absent slot counts as a witness in the next revival, since it is known to have no vote. Otherwise a second cut would need the very same two machines.

**Cost.** When machines return one by one, a session is revived at the second and rolled again at the third.

**Tests.** `DeadRacks.StopNoRevival`, `DeadRacks.MayTakeThePlaceOfOthersInARevival`, `DeadRacks.StopNoRecoveryOnceForgotten` and
`test_sessions_come_back_after_a_power_cut_that_one_machine_does_not_survive` fail without the fix.
