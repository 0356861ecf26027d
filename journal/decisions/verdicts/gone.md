# One meaning of gone, and one way to recover

**Outcome.** A slot is gone only if its node says so, or etcd shows that the node was forgotten. `forget` is final, and
`force` no longer exists. A recovery ends the votes that it relies on, and says whether writes may be missing. This closed
L131, L140, L226, H141, W242 and W304. [R8](../../../docs/internals/protocol.md#r8) has the rules. All figures here are simulated.

## The problem

A forced recovery or deletion went ahead without the silent slots, so nothing fenced them. Each fix added evidence by which
an old handle might notice: nodes noted their absences, clients rechecked the manifest, calls waited for every copy of etcd and
then for 1.25 s, and recoveries warned the slots in reach. Each piece had its own bugs (L205, L206, L226, H141). The first bug
stayed open, because an owner that is cut off with its slots sees exactly what it sees when everybody else has died.

Seven places took an empty address for "forgotten", and the verdicts did not (W304). It was no proof either: a gateway has no
address for a node that has only just joined. And a forgotten node that started again refuted that, and voted as before.

## What was chosen, and what lost

**The proof that a node was forgotten.** The gateway reads etcd's member records, no earlier than the manifest. Its member list
would cost nothing, but may have missed that a node returned and got a new slot. A condition in the compare-and-swap is not needed,
since the fact is final.

**When a node that has started may vote** (reasoned, except where a test is named):

| Option | Result |
|---|---|
| At once, and it gives up its votes when it hears that it was forgotten | Keeps L131 for nodes that start behind a partition |
| Only once it has registered in etcd | **Chosen in the end.** At first refused, since a rolling restart without etcd stops all sessions |
| Also on one member's word | That member may have missed the forget. `spec/gone.pml` finds the execution |
| Also on the word of voting members in most racks | Built first. `Execution.ACrashOfEveryNodeWhileEtcdIsAwayLosesNothing` and a test of a full etcd failed, since nobody is left to vouch |
| Also on a read of etcd, or on the word of every member that it remembers | Chosen at first, since both tests passed unchanged |

The last two both admitted forgotten nodes, and were deleted ([L461](../../bugs/membership/bug-L461-forgotten-nodes-admit-each-other.md)).

**What `forget` refuses.** Gossip's *down* was the first idea. It refused a node that had just been stopped, and a lone survivor never
has the others as down. It also accepted nodes that only etcd heard, although their clients went on writing. Now every member pings the
node, and a summons in etcd makes it register if it can. A standing heartbeat in etcd would save the 3 s of waiting, but half of a
large cluster would write it without end once the other half had died.

**Ending votes, in place of abandoning successors.** A recovery used to close each reserved successor with a mark, which had to be
undone if a late seal overtook it. That mark named the owner that the recovery remembered, who need not be the present one, and that
is the likely cause of W242. `End` writes no mark. If the seal wins, the session is *lost* until it is recovered again, and that
recovery is exact. This is the price: such a session used to come back by itself.

Writing the model showed a hole in the old unforced recovery too. Seven slots accept a mark and reboot, the recovery reads the
other seven, and the mark then reaches an eighth. Its write was acknowledged after the recovery. Testimony that ends the vote closes that.

**A deletion that cannot choose a mark.** Giving up after 6 s, as a forced deletion did, would now turn a slow deletion into a lost
session. So it ends the votes only on proof: no majority can form, or a ballot cannot be outbid. With seven of 14 slots silent it could
fence safely, but a deletion that then died would leave the session lost, so it names the nodes instead.

**A mistake on the way.** The first version counted the slots that were gone when the manifest's read came back, although rounds go on
meanwhile. Slots that were freed after a roll could then make a session pass for *lost*. It was found by listing the facts for the pure
function of the verdict, and not by 2,000 seeds. Only slots that were gone before the read count now.

## For disks

Revival can call the same hearing and ruling. `Testimony::ended` is the set of slots whose memory is known to be whole, so a disk with a
checked stamp joins it. `rule_on_recovery` waits for every silent slot. Revival may stop waiting once `is_exact` holds.

## What cannot be known

A node that no member, no member of etcd and not the operator's machine hears may still be serving a client. Forgetting it is the
operator's word that it is off, and so is starting a new machine under its name. If that word is false, the node gives up its votes
when it hears of it, and its clients may be served until then.
