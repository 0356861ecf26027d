# One connection to a peer, until traffic is long

**All calls to a peer share one connection.** A class gets its own after 512 KiB and 50 ms without a pause of 100 ms, and
repair always has its own. A cold resume of 2 MiB with one append opens 17 connections where it opened 46.

**Problem.** Each class had its own connection, so a resume made three handshakes with each node to move a few hundred
kilobytes. With TLS those were about half of its processor time.

**Options**, of which only the last was built. The others were rejected by reasoning.

| | |
|---|---|
| One connection for everything | A vote waits in TCP behind a stream, and a stream cannot have its own DSCP mark |
| One connection, marked anew for each frame | TCP delivers in order, so an urgent frame still waits for the bytes before it, in a queue that the switch serves last |
| A connection for a class after so many bytes in all | A session that appends now and then would open 15 more in the end, which it never needs |
| A connection for a class above some rate | On a slow link, where waiting hurts most, no rate would be reached |
| **A connection for a class after so many bytes without a pause** | Kept. It follows the length of the traffic on any link |

A connection with TLS costs about as much processor time as moving half a megabyte, hence the threshold. Calls move only
when the new connection is established, so none waits for it. That made the pings unnecessary with which a resume used to open its
connections for writes.

**Bytes alone were too eager on fast links,** where a resume of 16 MiB opened eight more connections just before it ended. Waiting for 100 ms as well
took its connections from 24 to 16, and its CPU time from 85 to 73 ms (medians of 21, in turn on a busy machine). We kept 50 ms, after eight simulated seeds:

| The traffic must last for | 0 | 50 ms | 100 ms |
|---|--:|--:|--:|
| storm-fast: the median resume over its wire time | 1.48 | 1.41 | 1.41 |
| storm-priorities: others' reads in the worst 5 s | 1.34 | 1.42 | 1.52 |

**What it gives up.** Until then a stream's bytes carry the interactive mark, and a vote may wait behind them.
Repair is exempt, because a node puts off all work on its connection, and because many short repairs together are long.
