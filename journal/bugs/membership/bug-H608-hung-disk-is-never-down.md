# H608: a node whose disk hung never counted as down

An independent test of the real programs, by a model, found it in `7c022a74`.

**How it showed.** Long after repair had emptied it, `ok-to-stop` refused every node, that one included.

**Cause.** After 30 s it refused all requests, surveys too. But it went on polling its neighbours, heard that it was suspected, and refuted that.

**Fix.** While it refuses requests it also stops its gossip, as a paused process does. When the disk works again it hears of the suspicion, and returns like any other node.
It still answers a summons, so it cannot be forgotten while it runs.

**An option that lost.** To let it answer surveys. Every other reader of the member list would still have counted on it.

**Cost.** None was found.

**Tests.** `SlowDisks.ThatHangCountAsDownUntilTheyWorkAgain` and `test_nodes_may_stop_once_repair_has_emptied_a_hanging_disk` fail without the fix.
