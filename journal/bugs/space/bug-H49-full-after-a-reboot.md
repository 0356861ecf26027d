# H49: after one reboot, a full cluster could not resume or delete some sessions

**How it showed.** 14 nodes of 2 MiB were filled with about 2,300 small sessions with long names, and one node was rebooted. Resumes
and truncations of some sessions then timed out, and deletions ended in doubt. Found by independent testing, on real processes.

**The causes.** Stewards roll every session, and the new slots take more memory than the nodes have. Four things followed.

- A closed mark names its successor, which takes a kilobyte, and a node had room for two or three. Rolls that only a minority had
  accepted held that room. Whoever finds such a mark must finish the roll, so they waited for each other for ever.
- Slots and truncations shared one reserve, and the slots took all of it.
- Only the empty node agreed to the slots of further attempts, and kept them all. They took the memory that its repair needed.
- Smaller entries split the holes that votes had left, and the votes then took their own reserve. Those with long names fitted nowhere.
  The simulated tests missed this, and the one on real processes still failed without its cure.

**The fix.**

- A node without room stores only the successor's id, which fits [the padding of a vote](bug-H8-growing-votes.md), and keeps the rest in
  its heap. After a restart it reads the rest from etcd.
- Slots leave a reserve to truncations. If the table needs room for anything but new data, the lowest fragments move into holes.
- A gateway that gives up an extent withdraws the slots that were agreed.
- A vote that was written into a reserve moves back into the hole of its old version, [as entries do](bug-H42-scattered-headers.md).

A larger reserve lost, since enough rolls at once fill any. Reopening a mark that no majority has accepted lost too: it would be a new
rule of Paxos, for the sake of memory.

**Why it is safe.** The stored id decides the successor, which was reserved in etcd before any mark named it. Until the slot has the
rest it gives no vote, which is the same as being silent, so the models do not change. The rest comes from a read that passes through
etcd's log. If the successor is not reserved there, the mark stays closed without one, as it did on full nodes after a seal. A
withdrawn slot is unused, and of an extent whose id never left its gateway. Only a node may send that request.

**Tests.** `test_full_after_a_reboot.py`, `FullOfSessions.*`, `Store.WhenFullTakesVotesOfEverySizeWhileSlotsComeAndGo`.

**The cost** (reasoned). Rolls get 1/512 of an arena less. A full node that restarts in the middle of a roll needs etcd before that slot
votes again. An earlier release cannot read such a vote, so do not roll back while nodes are full and sessions are rolling. Sessions
for which no node has room still cannot roll, and `status` says so.
