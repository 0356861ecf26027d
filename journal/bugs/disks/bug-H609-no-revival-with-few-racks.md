# H609: nothing revived while one of three machines stayed dead

An independent test of the real programs, by a model, found it in `7c022a74`.

**How it showed.** Three machines with disks lost power, and two came back. Every session stayed *lost for now*. The manual advised `forget`, which gave up the third machine's data and revived nothing.

**Cause.** Two disks were enough to testify, but the revival's new extent needed three racks. So did that of `recover`.

**Fix.** Both do with the racks that are up, by the rule of [L702](../repair/bug-L702-votes-beside-dead-racks.md), which has the options and the cost. No `forget` is needed.
The absent slot counts as a witness in the next revival, since it is known to have no vote. Otherwise a second cut would need the very same two machines.

**What the first form broke.** An independent test of the real programs, by a model, found two faults in that witness.

- A revival was tried only if some node *said* that its vote was on disk. If the others were voting, off or blank, a session that could be revived was called *lost*. An absent slot is now reason enough to try, and eviction does not take it for a blank disk.
- The absent node counted as told of a revival, although no later hearing asks it. After an unnoticed rollback of etcd, a second revival dropped an acknowledged write. It no longer counts. So if two machines of three take turns in
  being down, the session can be read, but is resumed only once the missing one is back or forgotten. That was [H807](../repair/bug-H807-absent-slots-are-taken-late.md), whose fix replaced that witness.

`AbsentThird.*` and `DeadRacks.DoSoEvenIfNoOtherNodeHasRebooted` show them.

**Cost.** When machines return one by one, a session is revived at the second and rolled again at the third.

**Tests.** `DeadRacks.StopNoRevival`, `DeadRacks.MayTakeThePlaceOfOthersInARevival`, `DeadRacks.StopNoRecoveryOnceForgotten` and
`test_sessions_come_back_after_a_power_cut_that_one_machine_does_not_survive` fail without the fix.

**H807 in larger clusters.** An independent run of 1,100 seeds with disks, by a model, left seed 881 failing. With seven racks and a tolerance of two, an outage
leaves an extent with three real and two absent slots, and one of the three disks then hangs. Six nodes are healthy, but resumes say *lost for now*.
