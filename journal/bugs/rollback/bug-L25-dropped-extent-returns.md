# L25: a restore of etcd brought back a dropped extent, as a gap

Found by independent testing.

**How it showed.** A session was only resumed and read after the snapshot. After the restore, its intact older blocks were *lost*.

**Cause.** The resume dropped an extent that was no longer needed, and its nodes freed the headers. The restored manifest named it
again, and a gap hides every block that it may have replaced (R9).

**The first fix was incomplete.** The open extent's slots noted which positions the manifest lacked, and repeated those drops after
a restore. But the headers were freed whether or not any note had been taken. A slot took none if its node was full, if it had not
voted yet, or if it had not heard of the drop, and it kept only the latest 32 ranges.

**Fix** ([R8](../../../docs/internals/protocol.md#r8)). The node that frees the headers takes the note itself, before it frees any. It
writes the note in place of the dropped slot's vote, for which every slot has room. It then sends the note to the open extent's
slots, and frees this *stub* when a majority have stored it, or when the session has rolled. After a restore, a node repeats the drops
that its slots and stubs have noted. Until then a stub answers listings as *unavailable*, so that a resume waits.

**Why it is safe.** Nothing is freed earlier than before. A stub is made only on the collector's proof, and never votes. A drop is
repeated only in a manifest with the same open extent, so the records that made the dropped one needless are in the same log. A
drained node gives up its stubs: had the extent stayed, the drain would have moved it, which no older snapshot survives either.

**Options that lost.** Stepping over an extent whose holders all say `NO_SLOT` is unsafe. They say that too of one whose slots
have moved since the snapshot, and its blocks would then read as older versions. Taking the note from a reserve only moves the
point at which it fails. Refusing the drop until it is noted would keep a full cluster from freeing memory.

**Tests.** `UndoneDrop.*`, `RolledBackEtcd.DoesNotBringBackADroppedExtentAsAGap` and `GarbageCollectorTest.KeepsAStub*`.

**Cost** (reasoned). Each node of a dropped extent sends one small request to each slot of the open one. While those are full, out of
reach or of an earlier release, the stub keeps about 250 bytes, and its node tries one session every two seconds.
