# L24: a recovery without force erased what silent nodes had

**How it showed.** Half of a session's nodes lost their memory, and the others were frozen. `recover` without `--force` made the session
empty, and the returning nodes freed the only copies. Independent testing found it. The campaign recovers only on a healed cluster.

**The cause.** It asked only whether a majority could return. Once none could, it took the highest mark of whoever answered.

**The fix.** It first asks every member that has a slot in the lost extent, or in the successor that the highest mark names. It refuses
with `may_return` unless all have answered within 6 s, and also if the salvage then finds less than they said. Nodes that have been
forgotten or replaced are not waited for.

**Tests.** `SilentSurvivors`, and `keeps_what_silent_nodes_hold` on real processes.

**The cost** (reasoned). One more round trip. If one of the session's nodes is dead for good, a recovery needs `--force` or `forget`.
