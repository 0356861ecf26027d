# H611: each restart waited 90 s for a forgotten node

An independent test of the real programs, by a model, found it in `7c022a74`.

**How it showed.** One of 12 racks was forgotten. After every restart of another, `/readyz` and `ok-to-stop` waited for "a node that may return".

**Cause.** Sealed extents still named the node, since no rack was free. A steward knew that it had departed only if its own process had seen that happen, and otherwise gave it the full grace.

**Fix.** A node whose record in the member list says that it has left gets no grace. One without any record gets 10 s, since it may have only just joined.

**An option that lost.** To prove the departure from etcd. A grace is only a hint, and repair must not wait for etcd.

**Cost.** If gossip takes over 10 s to bring a new member, its slots may be moved needlessly.

**Tests.** `NoSpareRack.ARestartDoesNotWaitForAForgottenOne` and `test_the_next_rack_may_be_stopped_soon_after_a_restart` fail without the fix.
