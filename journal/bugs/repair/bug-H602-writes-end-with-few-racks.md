# H602: with one of the fewest racks down, writes ended at 32,768 records

An independent test of the real programs, by a model, found it in `7c022a74`.

**How it showed.** One of three machines, or of nine racks, was down. A session took 32,768 records, and further writes timed out with the advice to look at etcd.

**Cause.** The extent was at its limit, and a roll needed every rack. A session whose nodes were full could not move to their neighbours either.

**Fix.** The owner says that it cannot wait, and the roll does with the racks that are up, by the rule of [L702](bug-L702-votes-beside-dead-racks.md), which has the options
and the cost. It says so only at the limit, and not when the roll first falls due, so that a short outage costs no vote. A write that still times out there gives the gateway's reason.

**Tests.** `DeadRacks.StopNoWrites*`, `FewestRacks.LetASessionLeaveFullNodesWhileOneIsDead` and `test_an_open_session_is_written_while_one_rack_is_down` fail without the fix.
