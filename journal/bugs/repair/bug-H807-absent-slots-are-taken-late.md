# H807: resumes waited when machines of a small cluster took turns in being down

Independent tests of the real programs, by models, found it, and so did seed 881 of the simulator with disks.

**How it showed.** A session went on without one of three machines. A second failed, and the first returned. With only one machine down, resumes said *lost for now*.

**Cause.** The fix of [L702](bug-L702-votes-beside-dead-racks.md) made an *absent* slot a third kind of slot: gone for a vote, a witness without being asked, never told of a revival, and no blank disk.
Six places had to know which, and [three bugs](../disks/bug-H609-no-revival-with-few-racks.md) came from those that did not. Above all, its node was of no use when it returned.

**Fix.** The third kind is gone. The manifest names the incarnation in which the node went down, and the node agrees late: at the first request, if a proven read shows that the extent is still open or reserved.
Until then it seems silent, and afterwards it is an ordinary slot that has missed some messages. The hearing, the verdict on a log's end, eviction and `status` have lost their special cases.
With its memory it votes, with its disk it testifies, and with neither it is gone, since it may have taken the slot before.

One thing does differ. An ordinary slot that has been freed is no witness, but an absent one would be taken again from an etcd that has lost a revival ([W521](../rollback/bug-W521-forgotten-revival.md)). So its node
counts as told only after it has renewed its stamp. That etcd then lacks the stamp, and the disk is doubted.

Release 0.3.0 would call such a slot gone, and count it as told. While any member runs that release, the slot gets no incarnation at all, which both releases take for no witness and tell nothing. So does that of a forgotten node.

| Option (reasoned) | Why it lost |
|---|---|
| Count the absent slot as told again | Two revivals then share no witness that remembers, and the second drops a write |
| An extent of only the racks that are up | The same: of two slots, either alone would have to suffice. Release 0.3.0 could not read it |
| Let the node testify, but never vote | It leaves the bug in clusters without disks |
| Keep a note of the revival in the slot | The slot of an empty extent is freed within a second |
| Put the true incarnation into the holder | A client of 0.3.0 would be told *gone* by a slot that votes later |

**A disk that crawls.** An independent test of the real programs, by a model, found H602 and H609 again beside a disk with commits of 5 s. Its node refused pings but stayed up, so its rack was neither usable nor absent.
Since an absent slot no longer costs a vote for good, a rack is now left absent whenever the search would otherwise refuse for want of it. `CrawlingDisk.*` shows that.

**Cost.** One proven read for each fifty slots that a node takes, and two writes to etcd when it is told of revivals. A revival no longer counts on an absent node that is still down, which matters only beyond the tolerance.
A recovery waits for it, as for any silent node. A disk speaks for its last eight incarnations even without slots; after more reboots before it takes the slot, it counts as blank.
A node that keeps running through a rollback of etcd, and does not notice it, could take a freed slot again.

**Tests.** `AbsentThird.*`, `DeadRacks.MayTakeThePlaceOfOthersInARevival`, which needs no `forget` any more, `AtTheQuotaOfSlots.ATenantsRequestsMakeNodesTakeTheirAbsentSlots`, and `spec/absent.pml`. `DeadRacks.*` now also runs with 3, 8 and 9 zones.
