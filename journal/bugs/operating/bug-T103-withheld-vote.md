# T103: `status` and `ok-to-stop` counted a vote that was withheld

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

**How it showed.** In random history 8101108, one voter had not finished its survey after a restore of etcd when nodes in two other racks failed. It rightly
withheld its vote (R8), but `status` did not allow for that. With three slots, it said that one more rack may fail and that any node may stop, although either
would have made the session unavailable.

**The cause.** Such a node lists its slots as usual, and a steward takes a listing in the right incarnation for a vote.

**The fix.** The node objects itself. It reports each session in whose open extent it withholds a vote as unchecked, unless it is the one that is to stop.
Its alarm already says which nodes to start or to forget.

**Tests.** `LateVoter.*`, in which the objection ends when the nodes return.

**The cost** (reasoned). A survey that meets such a node asks it again for 0.4 s, so the votes return that much later after a restore.
