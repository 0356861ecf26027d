# H3054: streams lose their version in a healthy cluster (open)

An audit of the core at its limits, by a model, found it on `39d4699b`. A check of the admitted faults added the restarts.

**How it showed.** Each case ends as *unavailable*, and serves nothing wrong. One client that restored 300 live sessions at once failed 64 to 355 of 1,500 restores, and none with 30 at a time. A session's 257th stream failed when a block was overwritten. So did a stream during five allowed restarts in turn.

**Cause.** There are three. `Peer::keep` keeps 64 unattended calls for each node, and so withdraws holds that are still unsent. With that limit raised, the test passed. Nodes ignore holds beyond `kMaxHoldsOfSession`. And a restart forgets all holds.

**Proposed cure (untried).** Never withdraw an unsent hold, widen an existing hold at the limit, and keep holds in the arena.

**Tests.** `test_one_client_restores_many_sessions_beside_their_owners` and `test_a_stream_keeps_its_version_*`, in [tests/processes/open](../../../tests/processes/open). Each showed in one run on 0.4.0, and the controls passed.
