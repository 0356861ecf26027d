# H606: a fork beside another thread's first call wedged the child

**Found by** an independent test of the real programs, by a model.

**How it showed.** One thread made its first call, and another forked. If the seeds were names, some children never reached
the cluster, and their own `getaddrinfo` hung too.

**Cause.** The child inherited a lock of glibc's resolver, which a lookup thread of ours held. The gate against forks covered
only OpenSSL. Once that was mended, the test's control hung, which has no names. There the child waited in
`__cxa_guard_acquire` for a function's static variable that its parent had been initialising.

**Fix.** A fork now waits at three gates, in this order, since what an earlier one waits for may need a later one.

1. Running lookups, until they are 2 s old. An older one is waiting for a name server, and holds no lock. Covering only
   `getaddrinfo` still wedged one child in tens of thousands. That one was not traced, but glibc takes the lock again as the
   thread ends, so the gate now lasts until the thread is joined.
2. OpenSSL, as before.
3. Initialisations of static variables. The linker wraps the compiler's guard calls, which covers Boost and fmt too.

**What lost.** One gate for all would stop every TLS connection while a fork waits for a dead name server. c-ares would ignore
the system's name services. Initialising our statics at load would miss those in headers, and each new one.

**Cost.** A fork takes up to 2 s while a name server is dead. A lookup that gets no processor for 2 s while it holds a lock can still wedge a child.

**Tests.** `test_a_forked_child_reaches_the_cluster`, and `test_a_child_does_not_wait_for_its_parents_static_variables`, which
forks within every initialisation. `test_a_fork_waits_for_the_end_of_a_lookups_thread` has a stand-in for
the resolver. Each fails without its fix.
