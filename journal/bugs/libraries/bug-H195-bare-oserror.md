# H195: without a free descriptor, a Python call raised a bare `OSError`

**How it showed.** The process had used up its file descriptors, and `except shardkeep.Error` missed the failure of a call. Independent testing found it on
real processes, on `aaa91a4`.

**The cause.** Each wait makes a descriptor before it starts its call, and the system's error was passed on as it was. `LocalCluster`, its `kill_racks`,
`KvStore` and `fingerprint` did the same. The first also left its folder behind, and the second struck off racks that still ran.

**The fix.** They raise an `Unavailable` that is also an `OSError`, so older handlers still work. Nothing has happened by then, and the handle stays usable.
An iterator takes any other error for the outcome of its block. It must not do so with this one, or it would skip a block that a cancelled wait has asked for.

**Tests.** `test_without_descriptors.py`.

**The cost.** None.
