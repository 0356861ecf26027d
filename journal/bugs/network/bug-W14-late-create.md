# W14: a very late create made a session that was lost from birth

**How it showed.** The request that publishes a new session was delayed by over ten minutes. Its nodes had given up the unused
slots by then, and the gateway published them all the same. The outside review of `0f9f5e8` found it. No fault of the
campaign delays a request for that long.

**The cause.** Nodes freed those slots by their clocks alone, and nothing told etcd.

**The fix.** Before a node gives up such a slot, it writes the tombstone of the session's name. A create already fails if that
has changed since it was prepared. The node then proves as before that the session does not exist, so either the create came first
and the slot stays, or it can never succeed. Having the gateway look at the slots was rejected: it would cost every create a round
trip, and the write to etcd could still be late.

**Tests.** `LateCreate`.

**The cost** (reasoned). Each node of a session that was never created, or never used, writes to etcd once more. Names share tombstones,
so that rarely makes another create try again. While etcd takes no writes, those slots stay.
