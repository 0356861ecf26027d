# S811: a tenant beyond its heap waited out every timeout

An independent test of the real programs, by a model, found it after [S604](../tenants/bug-S604-many-connections.md)'s fix.

**How it showed.** The nodes refused the tenant at once, but each of its calls took the whole timeout. A read gave no reason, and other calls blamed the seeds.

**Cause.** The refusal is UNAVAILABLE, after which every part of the client tries again or turns to another node.

**Fix.** One place sees all replies (`flow/heap_refusals.h`). After a second of nothing but such refusals, it ends the calls in progress as their deadlines would, and says why.

**An option that lost** (reasoned). To fail a call at the first refusal. One busy node, or a burst that passes, would then fail calls that others can serve.

**Cost.** A comparison for each reply. A call that could have outwaited a longer overload now fails, and has to be repeated. While only some nodes refuse, calls treat them as silent, as before.

**Test.** `test_a_tenant_beyond_its_heap_is_told_so_without_a_timeout`.
