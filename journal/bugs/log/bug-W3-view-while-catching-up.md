# W3: a read-only handle showed a half-updated view

**How it showed.** While one thread read through a read-only handle, another's `find` said *lost*, and its `list` had
blocks without a size or a name. The outside review of `0f9f5e8` found it. The simulator looked at a handle's view only
when a call on it had just ended.

**The cause.** Catching up takes two steps: the mark, which has the new length, and then the headers. `size`, `info`,
`list` and `find` looked at the table in between.

**The fix.** The table keeps the old description of each block that changes while the handle catches up, and those four
calls answer from that until it is done. Making them wait was rejected, because callbacks may call them and cannot wait.
Catching up on a copy would cost time in proportion to the session's length for every read.

Two related mistakes went with it. A catching up that failed halfway left gaps which the next one took for old losses,
and did not fill. And the *lost* of `find` lacked `may_return`, although the headers may come back.

**Tests.** `ReadersView` looks at the view after every event of a read. The tests `while_another_thread_reads` use real
threads.

**The cost** (reasoned). One description is copied for each known block that changes, and is kept for a round trip or two.
