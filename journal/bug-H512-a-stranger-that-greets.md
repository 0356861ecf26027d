# H512: a stranger's greeting counts as a dead node's life

Open. Three holders are killed, and another program listens at one's address. It sends four bytes to each caller, and hangs up after a second.
A read then ends as *unavailable* at its timeout, where it should be *lost for now* within about 10 s. The longer greetings of SSH and HTTP do no harm.

The verdict took 5 s before the fix of [H506](bug-H506-bystander-of-a-flood.md). Since then `Peer::note_partial_reply` counts any bytes as life, even after a
broken connection, and four bytes are too few to be refused as a frame. A cure would count a connection's bytes only once it has shown a valid frame
or handshake. That needs the flood's scenes to be run again, since a new connection over a flooded link takes long to show either.

The test is `test_a_stranger_does_not_keep_a_read_from_its_verdict`.
