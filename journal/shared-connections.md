# One connection to a peer, until traffic is long

**All calls to a peer share one connection.** A class gets its own after 512 KiB without a pause of 100 ms, and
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

**What it gives up.** The first 512 KiB of a stream from each node carry the interactive mark, and a vote may wait behind them.
Repair is exempt, because a node puts off all work on its connection, and because many short repairs together are long.
