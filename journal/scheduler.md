# One order for a node's work

**The problem.** A node served its connections as their sockets became ready, each for up to 1 MiB or 1 ms. In a storm on busy hosts,
a read therefore waited behind a turn of every resume. Of its round trip of 81 ms, 63 passed before the node replied (measured on `8134435`).
Only repair gave way, through an idle queue, of which the fleet simulator had a second copy.

**The decision.** [One scheduler](../docs/internals/transport.md#the-order-of-work) replaces both. A resume's request waits unserved, and
not as a reply, so that it pins no memory, and its bytes are looked up, encrypted and sent while they are in the cache.

Strict shortest-first was rejected by reasoning. Among equal resumes, whichever is ahead would get further ahead, and the last would end alone, at the
rate of one link. And a piece that waits for a second is asked of another holder. A bounded handicap by the logarithm of the size has neither fault.
