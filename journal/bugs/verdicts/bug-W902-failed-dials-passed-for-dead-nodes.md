# W902: a client without descriptors called a healthy session *lost for now*

**Found by** an independent reading of the code, by a model, and then shown on a real cluster.

**How it showed.** A client with one connection and no descriptor to spare resumed a session of 14 healthy nodes. After 9.5 s it was told that most
of them do not answer, with the advice to run `recover`. An application recomputes or skips data on that word.

**Cause.** A dial that fails before it sends a packet counted as the peer's silence.

**Fix.** After a failed dial, the transport looks whether it can open a socket at all, which also covers a failed lookup of a name.
For the next 3 s no silence of an unreachable peer counts. The call ends as *unavailable*, and a resume or a write names the cause.

**Cost.** Such a process gets no verdict on nodes that really are dead.

**Test.** `test_a_client_that_cannot_dial_does_not_take_the_nodes_for_dead`, which fails without the fix.
