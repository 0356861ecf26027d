# W608: a stream's version was too old, and a deleted session was called expired

**How it showed.** An owner's stream missed a write between its creation and its first `next`. And the owner of a deleted session was told that it had expired,
after a later session of that name had. Found by an independent test of the real programs, by a model.

**The causes.** `Stream` took its snapshot in its constructor. A tombstone had only the hash of the name.

**The fix.** Every stream fixes its version and its set of blocks at the first `next`. Keeping the set of its creation, as the header said, was tried: an
existing test showed that this yields a state that never was. A tombstone now has the session's id, and so has a handle's lookup.

**What it cost.** An owner's stream now includes what was appended before its first `next`. Nodes of 0.3.0 do not understand the new tombstones, so during an
upgrade `expired` may be missing.

**Tests.** `OwnersStream.HasTheVersionOfItsFirstNext` and `Expiry.OfALaterSessionOfTheNameIsNotToldToTheOwnerOfADeletedOne`. Three older tests relied on
the version of the creation, and now begin their streams with a `next`.
