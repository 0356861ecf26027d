# Four more tests failed now and then

Runs of the suites on a busy machine found them. None of the causes seemed to be in the system, and an independent review accepted each change.
That was wrong for the first: its longer wait hid [T303](../operating/bug-T303-margin-behind-a-handshake.md).

| Test | Cause | Fix |
|---|---|---|
| `test_handshakes.py` | It asked whether the cluster was whole at the instant at which reads worked again. A steward may give up its own handshake later than the client | Both conditions share the same 45 s |
| `test_sessions_that_have_not_moved_open_after_a_rollback_in_a_well_filled_cluster` | It needs much processor time within its limit, and repair yields to the tests beside it | It runs alone, and is otherwise unchanged |
| Tests that build graphs in several threads | Python 3.11.2's `ast.parse`, which LangGraph calls, is not safe in threads | The tests put a lock around it |
| `DscpOnTheWire` | Other tests' packets filled the buffers of its captures. Beside heavy traffic it failed 4 of 540 runs | Each case has its own address, and empties its captures first. It then failed none of 540 |

Two more were repeated later, beside 24 busy nodes on four cores.

| Test | Cause | Fix |
|---|---|---|
| `test_machines_with_several_nodes_inject_their_own_faults` failed 1 of 3 | The start time was fixed beforehand, and the preload was not over by then | Each step before the start waits for the slowest machine, by the lab's cues. No test now takes those steps by the clock |
| The status page's test of a rack failure failed 1 of 4 | Chromium did not end within 120 s, while other runs went on. A node closes every connection within 15 s, so it was not waiting for one | A browser that hangs is started again. Each look also waits for the state that it is about, and then asserts the same things |
