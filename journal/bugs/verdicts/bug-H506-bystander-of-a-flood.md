# H506: a client behind a flooded link was told *lost for now*

**How it showed.** Two racks were dead, and readers flooded the link of a third at 100 or 200 kbit/s. In an audit on real processes, 49 reads
ended as *lost for now*, although that node was sending all the time. Nothing was freed.

## The causes

The audit had noted the kernel's count of bytes for each connection. At each wrong verdict, *some* client had had bytes from the node within 2.2 s. So the
cluster could have told every time.

1. **A vouch only chose the longer wait.** After 10 s without a byte of its own, a client gave the holder up whatever others said. That was 42 of the 49.
2. **A vouch travelled only with a suspicion.** With a queue of 2 s the link drops packets, so gossip got through while one connection starved in TCP's
   backoff. In 16 of those 42 the error did not even name the node as down.
3. **One broken connection hid the bytes of the others.** The other 7 came less than 3 s after a byte to the same process. TCP had timed out two of its three
   connections, which made the peer *unreachable*, and bytes of an unreachable peer were ignored in case they came from another node at its address.
4. **A read gave up its place in the queue.** Its gather ended after 3 s, and the read doubted that and began again. The answer then arrived for nobody.

## The rule

**No holder is given up while anybody gets its late answers.** One function, `may_still_answer`, says so for reads, for missing headers and for the end of the log.

| Change | What fails without it |
|---|---|
| A view says which nodes were vouched for in the last 9.5 s, and those are never given up | `FloodedBystander.IsNotTold*` |
| The count of vouches spreads beside a member's record, and the highest wins. The store of early vouches has gone | `FloodedLink.*ThatNobodySuspects` |
| Only a refusal that came in a reply makes bytes not count | `UnreachablePeer.HasNotFailed*` |
| The gather asks the same function, and the view is read again twice a second meanwhile | `FloodedBystander.KeepsItsPlace*` |

A read also counts the holders that may still answer once more, just before it gives its verdict. The last round of questions ends after 9.5 s whoever is sending.

On real processes, with the audit's scene of five shapes of link, the old code gave 55 wrong verdicts in one run of 25,496 calls. The new code gave none in three runs
of 148,894 calls, one of them with the same seed. The longest time in which no client got a byte was 7.4 s in the two runs where I looked.

## What it costs

- **A lying tenant gains more.** It can turn *lost for now* into *unavailable* for two minutes after a node's death, where it could add 7 s. A test required the
  verdict within 11 s of continuous lies, which is why this bug stayed open. No rule can pass that test and this bug's. Even a signature of the holder would not help,
  because a client that keeps signed answers and shows them slowly looks like one at the end of a long queue. A timeout is a right answer and the verdict was not, so the test went.
- A node that dies just after a late answer is given up 9.5 s after that vouch. One that nobody vouched for is given up as soon as before (simulated).
- A gateway cannot know the age of the first count that it hears. For 9.5 s after its start it takes every node that was ever vouched for as sending.
- Each unsuspected member that answers a second late causes a rumour every 2 s, and all of them together about 100 a second at most (reasoned).

Verdicts on dead racks come about as soon as before. These are simulated, in ms, for seeds 1 to 4 with `--quick`. The storms' resumes took exactly as long.

| | p99 before | p99 after | Longest before | Longest after |
|---|---|---|---|---|
| power | 4,422, 4,259, 5,226, 4,439 | 4,418, 3,959, 5,173, 4,548 | 5,562 | 5,183 |
| storm | 6,493, 5,937, 6,613, 5,901 | 6,534, 6,270, 6,821, 5,936 | 12,603 | 12,585 |

The 12.6 s are seed 1's, and I did not trace them.

## Options that lost

| Option | Why |
|---|---|
| Give up only those that gossip suspects (reasoned) | With 16 of 100 racks left, nobody polls most of the dead: [H105](bug-H105-sixteen-survivors.md) would return |
| Believe only nodes' vouches (reasoned) | Behind a burst of 20 s, only clients get bytes |
| Keep the gather only for holders that the view has as sending (tried) | At 3 s its view is from before the first vouch, so the Get was still cancelled, and a read behind a queue of 21 s timed out |

**What remains.** A link that delivers nothing to anybody looks like a dead node: [W63](bug-W63-first-long-pause.md).
