# W111: after a restore, a session was called lost for good and came back

[Epochs](../../decisions/rollback/epochs.md) have since replaced this fix. The story is still tested.

**How it showed.** Random history 9300783 failed as *returned* on `7fc44d71`. After a restore of etcd, a resume said that the session was lost, without `may_return`. When two more of its nodes had started, it opened.

**Cause.** The first fix of [W81](bug-W81-roll-beside-an-alarm.md) lets a majority without a closed mark prove that the roll was never chosen. But while silent slots were needed for that majority, the error was still the final one.

**Fix** ([R8](../../../docs/internals/protocol.md#r8)). The error says that the session may return as long as the slots without such a mark could be a majority. Slots that are gone, and forgotten nodes, do not count.
A round hears the remaining slots before it decides, or a node that is down would make every such loss seem passing.

**Why it is safe.** The answer is *lost* in the same cases as before. Only its `may_return` differs.

**Tests.** `UndoneRoll.ThatMayNot*` and its control.

**Cost** (reasoned). Until those nodes are started or forgotten, `status` counts such a session as unreachable, and `ok-to-stop` objects to it.
