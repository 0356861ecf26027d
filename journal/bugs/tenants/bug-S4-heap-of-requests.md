# S4: one connection made a node take gigabytes of heap

**How it showed.** Requests of 4 MiB with two million empty fields took over 100 MiB each once parsed, and a gateway kept them while
they waited. A node grew by 3 GiB. Found by the outside review of `0f9f5e8`.

**The cause.** A connection's limits counted the bytes on the wire and the number of unanswered requests, but not their heap.

**The fix.** The inspection that [S1](bug-S1-nested-marks.md) brought also counts a request's fields. It refuses more than 540,000, which
leaves room for any manifest. From that count it estimates the heap, and a server stops reading a connection whose unanswered requests
take 64 MiB. It also no longer keeps the memory of a large request for the next one.

**Tests.** `test_one_connection_cannot_make_a_node_take_gigabytes_of_heap`, `BadPeer.TheLargestManifestIsTakenButNotMillionsOfFields` and
`BadPeer.TheHeapOfUnansweredRequestsIsBoundedAndReadingGoesOnWhenTheyAreDropped`.

**The cost,** by reasoning: none for usual requests, which count as one or two KiB, so the limit of 8,192 unanswered ones is reached first.
Many connections together can still take much memory, as the threat model says. No other attempt was made.
