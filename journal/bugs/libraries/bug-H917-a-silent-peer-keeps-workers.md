# H917: a silent peer kept a client's workers alive

**Found by** a test that timed out now and then: once in a normal run, and in 93 of 193 runs with a hundred side by side.

**Cause.** After an idle second, the pool takes sockets back from its workers. But the connection still expected large replies, and lent its socket again at once,
which counted as a use of the workers. The test passed only when a stall of the loop happened to break that circle, after 4 to 42 s.

**Fix.** A socket is lent only if bytes have come on it since it was last lent. The workers now stop after 2 s, and 300 of 300 such runs pass.

**Cost** (reasoned). After a silence, the loop makes the first read itself.

**Test.** `WatchedSocket.ASilentPeerKeepsNoWorkerAliveAndIsStillHeard`, which now counts the loans too.
