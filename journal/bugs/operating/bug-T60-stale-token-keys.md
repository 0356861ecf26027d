# T60: `ok-to-stop` counted on a node that lacked the newest token key

**How it showed.** One node of three had missed `shardkeep keys --add`. An operator with an older token was told that another node
could stop. Clients with new tokens then had no majority. It was suspected after [T4](bug-T4-wrong-clocks.md), and has the same shape.

**The cause.** Nodes know each other by certificate, so none noticed that another refuses tokens.

**The fix.** A secure node adds a digest of its keys to its part of a survey. A node whose digest differs from the most common one makes
the answer uncertain, unless it is itself to be stopped. After an allowed stop, all remaining nodes therefore accept the same tokens.
`status` names the node, which also exposes one that still accepts revoked tokens. The digest is a hash of signatures, and only nodes
and administrators see it.

**Tests.** `test_stale_keys.py` and `Survey.SaysNoWhileTheMembersHaveDifferentTokenKeys`.

**The cost** (reasoned). Maintenance waits while new keys are being copied. A node of an older release states no digest, and is not compared.
