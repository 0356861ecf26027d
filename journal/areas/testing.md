# Testing, and the shape of the code

**What holds now.** [The simulator](../decisions/testing/simulator.md) runs the real core under faults, and judges only its answers.
[Histories](../decisions/testing/histories.md) and [an operator](../decisions/testing/simulated-operator.md) drop the campaign's excuses.
[Spin](../decisions/testing/model.md) checks the rules in many small searches. On real processes, [the
checker](../decisions/testing/checker.md) judges *lost* by a ledger, over [links that do not flatter](../decisions/testing/lab.md).
[CI](../decisions/testing/ci.md) runs its stages side by side.

**What lost.** One large search in Spin. Three rules that inferred what the ledger now records. Stages of CI that ran in turn.

**What its bugs have in common.** The tests that failed now and then guessed at a time, a port or a placement, in place of forcing it or
waiting for a condition. The product's bugs that tests missed lay where the oracle had an excuse, or between features that no run combined.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [The lab's yardsticks: a bare replay, and the cores' time by role](../decisions/testing/bare-replay.md)
- [Checking histories without a search](../decisions/testing/checker.md)
- [Whether random runs see the bugs of rollbacks](../decisions/testing/checking-rollbacks.md)
- [CI side by side](../decisions/testing/ci.md)
- [A seed draws its features, beginning with disks and power cuts](../decisions/testing/features.md)
- [The fleet simulator](../decisions/testing/fleet-simulator.md)
- [Random histories](../decisions/testing/histories.md)
- [The lab's network](../decisions/testing/lab.md)
- [Model checking the protocol](../decisions/testing/model.md)
- [What a change to a message costs to build](../decisions/testing/rebuilds.md)
- [The source's shape for 0.3.0](../decisions/testing/shape.md)
- [An operator in the simulator](../decisions/testing/simulated-operator.md)
- [The simulator judges answers, not internals](../decisions/testing/simulator.md)
- [Names, documents and suites that a newcomer can use](../decisions/testing/upkeep.md)
- [Random runs that find L601, L608 and H511](../decisions/testing/wear.md)

## Bugs

- [Tests that expected three racks to hide a bulk block failed now and then](../bugs/testing/bug-flaky-placed-stream.md)
- [Four more tests failed now and then](../bugs/testing/bug-flaky-tests-under-load.md)
- [A test of witnesses counted those of dead processes](../bugs/testing/bug-flaky-witness-test.md)
- [A test of the lab guessed how long its machines take to start](../bugs/testing/bug-lab-fixed-leads.md)
- [Bugs that the fault tests found](../bugs/testing/bugs.md)
- [T601: a half-built event loop failed a test now and then](../bugs/testing/bug-T601-half-built-loop.md)
- [T770: tests restarted a node before its last thread had ended](../bugs/testing/bug-T770-restart-before-the-last-thread.md)
- [T900: a compaction of etcd stopped a run of the lab now and then](../bugs/testing/bug-T900-compacted-history-stopped-the-lab.md)
- [T904: a test gave an engine a port that a local cluster had](../bugs/testing/bug-T904-ports-picked-by-chance.md)
- [L910: two fresh histories fail](../bugs/testing/bug-L910-two-untraced-histories.md)
- [T1023: the lab's fast links carried less than their rate, and a resume could bypass its link](../bugs/testing/bug-T1023-the-labs-links-were-slow-and-could-be-bypassed.md)
- [T1024: the lab crashed a resume that it dealt to a returning host](../bugs/testing/bug-T1024-a-returning-host.md)
