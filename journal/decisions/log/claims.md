# A claim is decided by the mark, and found without a stored index

**The generation and the owner's label are in the mark** (R22). A resume still writes nothing to etcd, and nothing new is stored for `owned_by`.

## The problem

The last caller of `resume` won, however stale its order was. Two workers that each resumed on *fenced* made 1,006 takeovers and 224 writes in doubt in 3 s. Finding a dead host's
15 sessions among 10,000 meant opening all of them, which took 11.8 s, against 0.03 s to resume them (all measured).

## What a generation is

| Option | Why it lost or won (reasoned) |
|---|---|
| The ballot or the tenure | They follow clocks, so a later session of the name could be lower. Cancelling a replacement changes the tenure without a resume |
| A count in the manifest | Every resume would write to etcd, and wait for its majority |
| A count from 1, which the tombstone passes on | A lost or damaged session has no last count to pass on. Tombstones are shared among tenants, so one could use up another's numbers |
| A revision and a count, with a ceiling that a resume raises in etcd | It needs a request, and a rule for waiting heirs, for a case that takes half a million resumes for each write to etcd |
| **A revision times 2^20, plus a count that may carry** | No new request. The limit is stated in the guarantees |

Twenty bits leave 43 for the revision, which is 27 years at 10,000 writes a second. With 24 it would be 1.7 years. Past the last revision, new sessions all start at the same
number. A session at 2^63 - 1, which in practice takes a forged mark, refuses resumes as *invalid*, and can still be read and deleted.

- **A creation** uses the revision at which it was prepared. The tombstone already makes it fail if a namesake was deleted since.
- **A draft** may be older than the session that it replaces. So its publication stores a least generation in its manifest. A publication under a free name now compares the tombstone
  too, because a namesake may come and go between its read and its write. A look-up that follows a link reads again if its copy of the manifest is older than the link.
- **A recovery that is not exact** may have lost resumes whose owners still fence other systems. It skips 2^18, which is less than a revision's share, so a waiting heir stays above it.
- **After a rollback of etcd** the slots' votes give the generation back, and the recovery skips too. A session that is created afterwards gets a revision that has been used before.
  Putting the epoch into the number would cost 32 bits, so that case is documented instead.
- **Sessions of earlier releases** have generation 1, which is below every new one.

## The condition

A claim looks first, so a stale one takes no ballot. The other choice, a condition that slots check with the promise, saves the winner a round trip. But a slot knows only its own mark, and
a minority of promises would still disturb the owner.

**What a winner knows.** The first design let a claim recognise only a mark that names its handle. But rivals that are refused learn the new generation, and may claim that at once. The
winner, whose last round was outbid, then finds a stranger's mark and would report a conflict, though it has fenced the old owner and others have seen its label. Saying *in doubt* there
would happen without any fault. So the mark names the last six winners. Only conditional resumes add to that list.

**Two wrong guesses.**

- A claim that sees a chosen mark with another generation is not yet refused. Its own mark may lie on a few slots under a higher ballot, if it built on a rival's mark that was never chosen.
- A claim whose session was deleted looked the name up again, as a resume does, and was refused by a namesake. The simulator found that in 1 of 1,400 seeds. It now ends in doubt.

**Two wrong answers that independent tests on real processes found,** both by a model and before this was merged:

- W1260. A publisher whose draft was replaced in its turn before the call ended returned with the draft's old generation. That equalled the replaced owner's in 4 of 429 racing replacements. The replaced
  session's manifest now has its heir's least generation, so the publisher knows it without reading the draft again.
- W1261. A rollback of etcd forgot every resume in an extent that ended without records, because such an extent is dropped with its votes. The note that the next extent's slots make of that now has the
  generation and the label. A retracing takes the latest of those, the votes and the snapshot.

**Cold votes** change only what a quorum is. `spec/claims.pml` holds with a power cut after which one of five disks goes back, and fails if cold votes count as warm. So the test
`holding_highest >= majority` in `Proposer::after_peek` must become the new quorum, for claims as for readers.

## `release`

It clears the label under a new ballot, as `set_ttl` changes its field. It keeps the generation and the handle. Raising the generation would have refused stale claims on a released session,
but would have needed a resume's fencing too.

## `owned_by`

| Option | Why it lost or won (reasoned) |
|---|---|
| Keys in etcd, written by stewards | A write for each resume, later. It is incomplete while stewards are down, which is when it is needed |
| Asking only stewards | The same gap: three racks down and a frozen node leave a quarter of the sessions without one |
| Scanning every slot's vote | 200,000 parses on each node for each call |
| **An index on each node's heap, and every member is asked** | It needs no repair, and is rebuilt at a start. It costs a request to each member, and 64 bytes for each labelled slot |

A slot that has never accepted a mark, as after a creation or a steward's roll, gets its label from the cached manifest. If the node lacks that, it names the session for every label. Each hit is confirmed by
its mark, because a slot that has missed a resume keeps the old label for ever.

Nodes that have lost their memory are not counted as silent. A node cannot tell when repair has made up for that, and after a reboot of all in turn the call would be unavailable for good. It matters only
for a session that has lost its majority.

## Memory

A label could have been padded into every slot, at 320 bytes each, sealed ones too. Instead an entry grows for it, into the room for rolls, which is now at least 320 bytes for each open slot. Labels that are
there before a node fills up are counted in that room.

Labels that come later are not (H1262). Independent tests filled three nodes with tiny sessions, labelled all, rebooted one node and labelled all again. The second round stuck after 541 of 4,073 sessions with
labels of 5 bytes on upgraded nodes. With 255 bytes it stuck after 2,747 of 2,983, and deletions timed out too (measured).

| Change | Result (simulated) |
|---|---|
| An entry grows by the label's own length, in steps of 64 bytes, and a closed one has no padding | Short labels fit again |
| A label leaves the reserves as a new slot does, and a deletion's mark has none | Deletions and plain resumes go on, whatever the labels have taken |
| Holding 320 bytes back beside the room for rolls. Not kept | So many fewer tiny sessions fitted that a scenario of a node with half its memory no longer ran short |
| Holding back a label for the next slot too. Not kept | Long labels still stuck, at about 399 of 404 sessions, with a fifth of the arena in the holes that grown entries had left |

The padding of other entries is as it was, so the holes in an upgraded arena still fit. A vote that has every field and a generation may outgrow it by 16 bytes, once. With 16 bytes more
in every entry, fragments fell differently in one scenario of full zones, and [a drain got stuck](../../bugs/repair/bug-H1280-a-drain-waits-for-a-full-target.md).

A label that still finds no room [is refused as *full*](../../bugs/log/bug-H1262-labels-on-full-nodes.md). Claims without a label get no padding: 64 bytes for each used up the reserve for votes (simulated).

## Figures

Measured with `bench/python/failover.py --sessions 5000`: 20 nodes with TLS and the client on four cores of a busy machine, 20 rounds each.

| | Median | Worst |
|---|--:|--:|
| A resume | 5.3 ms | 11.3 ms |
| A claim | 3.8 ms | 7.4 ms |
| 50 rivals, and the winner's append | 47 ms | 57 ms |
| `owned_by`, 15 sessions | 15 ms | 19 ms |
| Finding and claiming those, with a read and a write each | 67 ms | 88 ms |
| The same with three racks down | 82 ms | 112 ms |

Among 200,000 sessions it takes [48 ms with three racks down](../../runs/bounds-of-claims-forks-and-http.md), where the target is 300.
