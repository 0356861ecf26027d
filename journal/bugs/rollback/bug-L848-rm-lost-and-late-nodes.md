# L848: `rm --lost` deleted a session whose nodes had all missed `accept-restore`

**Found by** an independent test of the fix of [L840](bug-L840-late-nodes-lose-a-session.md) on the real programs, by a model.

**How it showed.** Drains had moved the session to nodes that joined after the snapshot, and those were off during the command. `get` said *lost* and advised
`recover`, `status` advised deleting it, and `rm --lost` did so, while the late nodes had all of it.

**Cause.** A session of which no member had anything was called *lost*, which is final. But it looks the same whether it was deleted or has moved to unknown nodes.

**Fix.** Each node keeps the sum of the members' ids in its anchor, and the census compares the sums from before the rollback with the members that it has asked.
Unless some member has such a sum and all of them match, the session is only *lost for now*. Errors and `status` then name `accept-restore`. A later run
finds the session, or calls it *lost* once all nodes are back or it has `--without-newer-nodes`. One that has an heir waits likewise, since a resume may have cancelled the replacement.

**Options that lost** (reasoned). To call every such session *lost for now* needs no evidence, but each deleted or evicted session would then block its name after every rollback.
To let a late node object protects nothing while it is still off. A refusal in `rm --lost` alone would leave applications to delete on the word *lost*.

**Cost.** 18 bytes in a node's anchor. A deleted session needs the flag to become *lost* if no member has kept its arena, if one has been down since the members changed,
or if the nodes ran 0.3.0 until the rollback.

**Tests.** `LateNodes.LoseNothingToARemovalOfLostSessions`, and the three after it.

The roster was [removed later](bug-L850-late-nodes-again.md).
