# W52: a deposed owner's writes were refused from its old table

**How it showed.** Another handle had resumed the session, and replaced its blocks. The old owner was then told *exists* for a name that was
free, and *not found* or *invalid* for a block that was there. Its empty batch succeeded. It could go on like that without ever learning that it
was fenced. Independent testing of the clients found it, without any fault.

**The cause.** A write that needs no record was answered from the handle's table, without a round to the slots. Reads have always been confirmed first (R10).

**The fix.** Such a write now waits for the same confirmation as a read, and is then planned again. That covers every refusal that rests on the table or
the manifest, including *lost* and the *full* of a session with too many extents. A block or a name that is too long is still refused at once.

**Tests.** `Refusal`, with a planted bug. The campaign now checks that the reason for a write's *exists* or *not found* held while its handle was the owner.

**The cost** (reasoned). Such a refusal, or an empty batch, takes one round trip. Without a majority of the slots it is *unavailable* after its timeout.
