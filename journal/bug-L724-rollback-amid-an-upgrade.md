# L724: nodes of 0.3.0 free the sessions that the command says are kept

**Found by** an independent test of [the safeguard](rollback-safeguard.md) on the real programs, by a model.

**Open.** etcd was rolled back when one rack of four had been upgraded. The command listed six sessions as kept, and the old nodes freed them within 15 s.

**Cause.** 0.3.0 spares nothing, and its answer to the command cannot be told from a new node's.

**A cure, not tried.** Nodes say that they can spare, and the command refuses to begin an epoch until all do. The command and the manual now warn, which is no fix.

**Test.** `test_no_session_is_said_to_be_kept_that_nodes_of_the_last_release_free`, an expected failure.
