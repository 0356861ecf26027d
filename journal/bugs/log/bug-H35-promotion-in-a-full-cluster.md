# H35: a late promotion in a full cluster held up truncations, eviction and expiry

**How it showed.** Independent testing attacked the fix of [L12](bug-L12-late-promotion.md) on real processes. While an owner owed a promotion in a
full cluster, it could not truncate without etcd, and its idle session neither expired nor was evicted.

**The cause.** The promotion has no deadline, and was given up only when a gateway said *full*, which needs etcd. Giving it up takes
a new ballot, which counts as a use of the session, and that happened every 20 s.

**The fix.** A stuck promotion is given up as soon as a caller's write waits behind it. After a *full*, the owner only pings its slots.
It tries again when enough of them have room for a fragment, or when a caller has written. If it fails all the same, it wants four times
the room. Pings show neither quotas nor other nodes, so it also tries after five minutes, and then at intervals that double.

**Tests.** `PromotionInAFullCluster`.

**The cost** (reasoned). Room in a quota or on other nodes may be noticed only after as long again as the shortage has lasted. The tries still
count as uses, so such a session may expire late, by up to about twice its time to live and a few minutes.

**Since then,** [a class is a function](../../decisions/log/class.md), which has replaced this fix and renamed its tests.
