# L28: `ok-to-stop` said yes for a session that had no steward

**How it showed.** Every holder of a session's open extent had crashed. `ok-to-stop` then allowed stopping them, and rebooting the
holders of its sealed extent in turn, which destroyed a critical block. Found by independent testing of the operator's tools, on
`0f9f5e8`.

**The cause.** Only stewards objected to a stop, and such a session has none.

**The fix.** It is that of [L7](bug-L7-cut-off-node-is-ready.md), which makes safety unknown while sessions may have no steward.
No further change was needed.

**Tests.** `tests/processes/operators/test_sessions_without_a_steward.py`.

**The cost.** See L7.
