# L1: a node that lost power during a handshake was never reached again

**How it showed.** With TLS, clients got *unavailable* and repair stuck at the end of three soaks in three, although every
node was up. Found by the outside review of `0f9f5e8`.

**The cause.** A machine that hangs still acknowledges a caller's first message of the handshake. The caller then has nothing
more to send, so no timeout of TCP runs, and after the reboot nothing draws a reset. Later calls queued behind the handshake, which
also kept the connection from counting as idle. The simulator has no handshakes, so it could not show this.

**The fix.** A handshake has 20 s, as a dial has (`io/net/rpc_client.cc`). Callers' sockets now have the keepalives that servers'
had, which covers every other wait on a quiet connection, including those to etcd.

**Tests.** `test_a_node_that_lost_power_during_a_handshake_is_reached_again` and
`TlsTest.AHandshakeThatIsNeverAnsweredIsGivenUpAndTheNextCallDialsAfresh`.

**The cost,** by reasoning: a timer for each new connection, and at most one more packet in 20 s on a quiet one. A rebooted node can still
be out of a caller's reach for up to 20 s, as after a partition. [T303](../operating/bug-T303-margin-behind-a-handshake.md) later cut that to about a second.
