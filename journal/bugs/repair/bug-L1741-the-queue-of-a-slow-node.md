# L1741: under a low cap, a slow node held back the sessions that waited in its queue

**How it showed.** `CrawlingRepair.NorDoesItUnderAVeryLowCap` failed once, after a change had shifted its seeds. Three racks failed under a cap of 4 MB/s, and one new holder had a link of 1 Mbit/s.
Three more racks, a minute later, destroyed 22 critical blocks. That is beyond the tolerance only because repair had not ended, which takes 13 to 15 s without the slow link.

**Cause.** Under so low a cap [a node judges itself](bug-H802-slow-node-under-a-cap.md), but it told only the steward whose task it was fetching. The other stewards' tasks waited in its queue for up to a minute, so they
learned of it one after another. Each that had learned then sent tasks without a limit, which took the node's places. A copy of a small fragment was never late at all.

**Fix.** A task that has waited in the queue for 5 s ends as slow if the node has meanwhile started less than an eighth of what the cap allows, and less than 1 MB/s. The second condition spares a healthy node
under a cap that is beyond its link.

| Simulated, seeds 1 to 24 | Until every block could lose three more racks, s | Blocks decoded, of 280 to 320 |
|---|--:|--:|
| Before | 15 to 57, and over 60 in three seeds | 326 to 477 |
| After | 14 to 19 | 336 to 494 |

**Not built.** A node that calls itself slow for a minute after one late fetch would be simpler. But one slow source would then have all stewards avoid a healthy node.

**Test.** `CrawlingRepair.NorDoesItHoldBackTheSessionsThatWaitInItsQueue`.
