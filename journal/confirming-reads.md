# An owner confirms a read by sending its mark again

**Reads and writes share one kind of round: the owner sends its mark again, and chooses the version afterwards.**

**Problem.** R10 as first written has the owner ask a majority whether they have promised a higher ballot.
That fences, but it is not linearizable next to read-only handles. The owner sends a mark with version 2;
a read-only handle finds it on one slot, writes it back, and returns version 2; the owner, which has not
heard from a majority yet, is told "no higher ballot" and returns version 1, later. Found by hand while
writing the reader.

**Options** (reasoned, then checked in [spec/](../spec)).

1. Let read-only handles return only what the owner has declared acknowledged. They would then miss the
   last write of an owner that died, or have to take a ballot for every read.
2. Have the slots report their mark's length, and make the owner wait when it is ahead of its own.
3. Use the same Accept round that writes use, and choose the version after it.

**Chosen: 3.** There is one kind of round instead of two, and concurrent reads and writes share it
(`core/session/context/coalescer.h`). Fragments are fetched meanwhile, so it adds no latency unless the version changes.

**Also decided here: which failures are definite.** The first idea was to copy the payload of a write that timed
out and keep pushing it, which makes every timeout *in doubt*. But nobody except the owner can put a record
into a mark. Until it has, the record can be withdrawn and the caller told that nothing happened; the owner
takes a new ballot so that the number is not reused. No payload is ever copied, and *in doubt* is left for
the one round trip in which it is true.
