# H610: with disks, one overwrite ended the stream of a large session

**Found by** an independent test of the real programs, by a model.

**How it showed.** A stream failed as *unavailable* after one overwrite, although the nodes had to hold only a third of a MiB.

**Cause.** Before a release, a node loads the fragments that a reader wants held. It asked whether it could spare the memory for the whole
slot. The same question kept it from holding a dropped extent that was larger than half the cache, though that stays on the disk.

**Fix.** A release loads just the fragments that would be kept, as far as the memory goes. A dropped slot is weighed against the disk.

**The option that lost** was to load all that is released. A large truncation would then overflow the cache, and be refused for ever.

**Tests.** `test_stream_beyond_the_cache.py` fails without the fix. `DiskHolds.*` is the same story in the simulator.
