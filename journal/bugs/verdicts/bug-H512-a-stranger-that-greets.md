# H512: a stranger's greeting counts as a dead node's life

**How it showed.** Three holders are killed, and another program listens at one's address. It sends four bytes to each caller, and hangs up after a second.
A read then ends as *unavailable* at its timeout, where it should be *lost for now* within about 10 s. The longer greetings of SSH and HTTP do no harm.

The verdict took 5 s before the fix of [H506](bug-H506-bystander-of-a-flood.md). Since then `Peer::note_partial_reply` counts any bytes as life, even after a
broken connection, and four bytes are too few to be refused as a frame. Found by an independent test of the real programs, by a model.

**The fix.** A connection's bytes count only from the twentieth on, which is when a frame's prefix is checked and a stranger is refused. No node's first packet is
shorter, so a flooded link loses nothing. Waiting for a whole valid frame or handshake lost, since a new connection over such a link takes long to show either.

The test is `test_a_stranger_does_not_keep_a_read_from_its_verdict`.
