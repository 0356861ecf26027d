# W605: repair was called idle while sessions lacked their tolerance

An independent test of the real programs, by a model, found it on `7c022a74`.

**How it showed.** Two of nine racks died. The blocks were rebuilt on the other seven, but no session could roll, so two votes stayed missing. `status` said that repair was idle, and three more racks lost every session.

**Cause.** `RepairTotals::is_idle` counted degraded blocks and busy sessions. One that is stuck, or waits out a grace, with all its fragments is neither.

**Fix.** Repair is idle only if the survey of safety finds no session short, so there is one judgement of *whole*. To count STUCK lines instead would miss a grace, and would keep repair busy for good beside a session that is lost.

**Cost.** A script that waits for idle repair now also waits out the grace of a node that held only votes.

**Test.** `TrueReports.RepairIsNotIdleWhileSessionsLackVotes` fails without the fix.
