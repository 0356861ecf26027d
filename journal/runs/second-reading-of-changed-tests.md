# A second reading of changed tests

A model that had written none of these changes read every change to an existing test, rig, checker or promise, and ran nothing.

Since then, W1570's new marker names the wrong pair. And the allowance in `BrokenLinks` has changed, because the accused steward was the far end of a broken link, and not the odd node. After a further reading it needs an accusation
that the steward itself was sent, and ends ten minutes after the last. The other conditions are not met yet.

| Change | Verdict | Why |
|---|---|---|
| Force one scenario's roll away from its steward, and let another await a trim: `BrokenLinks` | as strict if | Seed 6 failed with one fragment too many. The test asked for more than the design gives: a steward that has refuted an accusation puts its trims off for five to ten minutes, and that code has not changed. Margins, moves and contents keep their limits. Only a surplus under the odd node's stewardship gets ten more minutes. But the excuse counts any node's refutation at any time. It should count only the odd node's, within the last ten minutes. |
| The same: `GapInABusySession` | as strict | Only the set-up changes, and it still asserts that the first holders were left. |
| Refuse the next write of a task that missed a failure; End a queue's series only with its earliest untaken write | weaker, in one promise | The promise of no hole covers more. In exchange, a write that starts after a reported failure is no longer always independent of it. The guarantees name the two exceptions. A hole is still possible (W4143). |
| Keep the tests of early answers from assuming a thread's start within 3 ms | weaker at first, now as strict | It raised the saver's own lull to 200 ms in a test that an open bug had failed. "Take back two waits of the upgrade's tests, and keep the early answers' own lull" brought the old case back, marked as W1570, beside an unmarked one with the long lull. In the tests of late saves the first question is now stored first, and another test forces that race. |
| The new test of W1570, with a question that is queued behind tools | as strict if | Its marker accepts any `AssertionError`, so a run that takes no answer at all would count as the known bug. It should name the wrong pair. |
| Wait for an earlier release's lock at every stop, and name 0.2.0's cluster | weaker at first, now as strict | After every upgrade it repeated a failing `status` for 90 s. That was taken back. Only nodes of 0.2.0 and 0.3.0 get the wait for a lock. |
| Check an earlier release's state before the upgrade | weaker at first, now as strict | Four checks for alarms let etcd be out of reach for 90 s, with no evidence that it was slow. That was taken back. The rest adds assertions. |
| Have the simulated operator hold places and delete lost sessions | weaker at first, now as strict | The waiting operator also deleted healthy sessions, which could have hidden a stuck repair. "Let the waiting operator delete only sessions whose end is lost" mends that. The story of a rollback now checks the nodes that hold the session at the rollback. |
| Allow no stop of a node that has a lost session's remains: the C++ tests | as strict | Seven tests expected the bug. Within the same limits they now demand that nothing but the remains objects, and six then demand the yes after a recovery or a deletion. |
| The same: the rigs' wait for readiness | as strict if | It also ends at a refusal that names only remains. A refusal names at most ten sessions, so another reason could hide behind those. It should go on waiting when the refusal says "or more". |
| Give the lab's runs in tests a cluster's share of the machine | as strict if | Workloads, faults, limits and assertions stay. But etcd's files move into memory and the run gets more of the cores, after two failures. These runs no longer meet a slow etcd by chance, so that needs tests of its own. |
| Count the steps of update-racks, and run the storm in eight zones alone | as strict if | An exact count replaces a timeout. The storm keeps its limits, but running it alone cures nothing. H3039, which failed it, is recorded as open and still needs a test. |
| Let the rigs wait until their nodes know each other | as strict if | It adds a precondition to a sleep that meant the same. It should be documented that a node is ready before it knows the others, and may then place a session on too few. |
| Give each open bug a test, a known issue and a journal entry | as strict | No existing test was moved out of CI. The new ones in tests/processes/open are outside it, so nothing there notices if they break. |
| Require the cluster's id | as strict | The cases that went used bare seeds, which are now refused, and new assertions check the refusal. |
| Fill the cluster again if room was freed before the prune | as strict | It repeats the precondition once, and must then get *full*. The prune and the write after it are unchanged. |
| Kill the open connections to paused nodes, and not the next that sends | as strict | The fault now hits what the test is about. Limits and assertions stay. |
| Make the hedged append's surplus by a late reply; Make the hedged write's surplus by a late reply too | as strict | Both still assert that the surplus exists, and that it goes in the same time. |
| Fence a restored or cloned owner, and let it erase nothing; Expect a refusal for another record of the same name | as strict | Helpers that destroy headers follow the new request. The planted bug has a new catcher, and the old test stays. One refusal has a new code. |
| Give a session up only straight after its heir was found whole; List the cures of starved repair, and follow a planted bug's line | as strict | The planted bugs follow the code, and the promise about drafts is stronger. |
| Notice a restore of etcd by its new Raft log | as strict | Half of the restores now keep their token, which is harder. The marked test is only renamed. |
| Let a yes of ok-to-stop hold its rack's place | as strict | Tests that ask without stopping pass `--only-ask`, which is the old question. A new test covers the held place. |
| Give both unequal stages a host buffer of one size, and force their order | as strict | The same refusal is demanded in both orders. With the old size, one order fails inside vLLM first. |
| Let the audit corrupt an arena only once it has its label | as strict | The same bytes are flipped, once the node has made its arena. |
| Drive Chromium through its pipe, and start it only once for a look | as strict | A retry has gone, and the assertions stay. |
| Force the order of the tools that swap their answers | as strict | An event gives the order that a sleep meant. |
| Assert the order of a node's work on a clock that stands still; Stop the test's loop once its socket is lent | as strict | The assertions stay, and one now checks the whole order. |
| Wait for the member of etcd that a test leaves alive | as strict if | It waits before the fault, and no limit changes. The guarantees should say that the member that answers must have heard of the session. |
| Let no client outlive its test on a cluster | as strict | It adds an assertion to each test on a cluster. |
| Start each C++ test of real time in a session of its own; Give pytest's tests a fair share of the cores, and print the nodes' last words | as strict | No limit or setting of a node changes. All tests together had weighed as much as one node. |
| Read a change of etcd's members back; Let the demo wait until repair is idle | as strict | Each waits for a stronger condition, within the same limit. |
| Open CI's output with the first failure and its cause | as strict | Only the report changes. |
