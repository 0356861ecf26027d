# L131: an old owner's write is acknowledged after a forced recovery (fixed in part)

**Closed by [removing its cause](../../decisions/verdicts/gone.md).** What follows is how things stood before that.

**How it showed.** 13 of 24 racks were cut off, `recover --force` returned, and a new owner resumed and appended. When the partition healed, the old owner
appended at once. That was acknowledged, and was not in the session. It happened in 4 of 5 sessions with a silent majority, and in none of 5 when the
old owner waited for a second. The independent audit found it, on `4328405`. Nodes that had been paused or had crashed did the same, for reads too, and
also after a forced deletion. A later audit found read-only handles stale in 28 of 28 sessions, within 0.3 s of the nodes' return.

**The cause.** Nothing can fence silent nodes. They end their votes only once they have read the manifest, and until then they are a majority of the old extent.

**The fix** ([R8](../../../docs/internals/protocol.md#r8)). A node notes when it may have been presumed dead, and its votes say so until it has read the session's
manifest. A handle whose majority consists of such votes alone reads the manifest before it answers its caller. That check holds for a second, and a forced
change that leaves slots unfenced waits 1.25 s before it returns.

**Why it is safe.** The check can only turn a majority into a round that failed, which any lost message can do too. A forced change waits until every member of
etcd has it, so a check that begins later finds it, and an earlier one has run out when the call returns. Slots that were not away are sent a hint.

**What the first form missed.** The audit's scene still found 36 stale answers on read-only handles. A check was remembered for the whole session, so one of the recovered
extent vouched for the old one. It is now remembered for each extent, and a read-only handle that has been fenced stays so (`SlotsThatWereAway.AreNotBelievedOnACheckOf*`).

**Options that lost** (reasoned). A node could read its manifests before it votes again. But it must vote if etcd stays silent, and after a partition its
connection to etcd may need 20 s longer than the owner's, so it would give up too soon. A lease for every handle would make idle sessions wait for etcd on each call.

**What no fix can reach.** Take an owner that is cut off with a majority of its slots, from etcd and from all other nodes. It sees exactly the same messages
as if those were all dead, and the guarantees say that it then goes on writing. The recovery sees exactly the same messages as if the owner and its slots
were dead, and `force` exists to succeed then. So both go on, and the owner's writes are lost. Only a `force` that waits for those nodes, or sessions that stop without etcd, could prevent it.
A read-only handle there gives stale answers, as the audit showed on `91c40b6`. The same holds for any handle that no member of etcd answers for 5 s, until one does. Nodes that cannot tell that they were away are [L140](bug-L140-absence-that-goes-unnoticed.md).

**What the second form missed.** On `91c40b6`, the audit's scene still had one stale `refresh` in 19 sessions, 46 ms after the healing, on a handle that reached etcd.
One vote that does not say that it was away is enough to skip the check, and there were three ways to get one.

- A slot that is younger than its node's absence says nothing. Its age was taken from its latest adoption, but a steward adopts every slot again that it repairs. So a steward
  that returned with an old manifest made old slots look new. The age now counts from the slot's creation (`SlotsThatWereAway.StillSaySo*`).
- A node stopped saying so once it had read the manifest, even if that showed a deletion. But such a slot votes until it is freed, and a full etcd prevents that. Now only a manifest in
  which the vote still counts ends the doubt (`ReturningSlots.ThatHaveReadOfAForcedDeletion*`).
- A slot that was never away could miss the gateway's hint. The recovery now also sends each slot a Peek that warns it, and the slot counts as away from then on. The node does not end
  its vote on a tenant's word, and no other slot is affected (`ReturningSlotsOfALargeCluster.*`). A slot that misses both messages is a case of L140.

The audit's record is gone, so the first is the likely cause and not a proven one. The same scene in the simulator (a partition, a freeze and another partition, 240 seeds) had 27 stale
answers in 6,030 recovered sessions. As in the audit, all but one came in the third round. With the fixes it had none in 6,085. The other two ways were found by reading the code.

The tests, run on 40 other seeds, showed a fourth cause on three of them. In its 5 s the check asked only three gateways. If all of those had just been away and had no etcd yet, the handle
believed its slots. One request of the process now tries some 16 gateways in that time. If that is answered, the check asks once more, and begins at that gateway (`ReturningSlots.AreNotBelievedBecause*`).

**Tests.** `SlotsThatWereAway.*`, of which half show that owners go on where they may, `ReturningSlots.*`, `RecoveryAcrossAPartition.FencesAnOwner*`, and
`test_returning_slots.py` on real processes. `ReturningSlots.FenceAnOwnerThatIsCutOffWithThem` is expected to fail, and `GoOnIfEtcdAndAllOtherNodesAreDead` is its twin.

**The cost.** Replies and Peeks each have a new field, which older clients and nodes ignore and leave out, so those are not protected. A forced change that cannot fence
takes 1.25 s longer. After a majority of a session's nodes were away, a call waits for one look-up of the manifest, at most once a second (reasoned). That lasts
while eight racks and a quarter of the members are down and not forgotten. If no member of etcd answers then, a process waits 5 s, and again only after a minute without such calls (simulated).
Meanwhile it sends about 16 more look-ups every 5 s.
