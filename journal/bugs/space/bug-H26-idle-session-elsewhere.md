# H26: a tenant was told *full* although it had an idle session

**How it showed.** On 36 racks, five or six tenants of eight were. Found by the outside review of `0f9f5e8`.

**The cause.** Only the gateway evicted, and only among the sessions of which it holds a part.

**The fix.** A gateway that has nothing to evict asks all nodes that are up for their longest idle candidate, and has one node
evict. If all did, a tenant would lose a session on each at once.

**Tests.** `test_a_tenant_at_its_quota_is_not_told_full_while_it_has_an_idle_session_to_evict`.

**The cost.** A final refusal takes one more request to each node, about as many as the placement that failed, and up to 500 ms if
one is silent (reasoned). The request `MakeRoom` is new.
