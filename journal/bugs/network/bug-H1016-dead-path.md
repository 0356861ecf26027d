# H1016: one dead path among several passed for a dead node

**What happened.** A network with parallel links chooses one for each connection by its ports. If one link dropped everything, a client waited 20 s on its one connection to a healthy node, and called that node
silent after 10. With three such connections, reads of bulk blocks failed as *lost for now* after 11 s.

**The cause.** The transport left every lost packet to the kernel, which repeats it on the same ports, and so on the same path. Only with IPv6 does Linux choose a new flow label.

**The fix** covers both ages of a connection:

- A dial that has had no answer opens one spare socket every second, and keeps its first, which a long path may still need.
- `PathWatch` looks at a connection once a second while it has calls. If the peer's kernel has acknowledged nothing for a second, it dials from other ports. If that gets through, and the connection still stalls a second later, the connection is ended.
  A caller that only waits sends keepalives, so that there is something to acknowledge. That replaces the keepalives of a slow handshake, from [L1](bug-L1-handshake-deadline.md).

| Not chosen | Why |
|---|---|
| A shorter timeout for all connections | Each short outage, and each dead machine, would end connections and look like a refusal |
| Reconnecting when a peer is silent | A paused or busy node would get a new connection and handshake from every client, and lose its queued requests. Its kernel still acknowledges, which tells the two apart |
| Keeping the connection that got through | It saves a round trip after seconds, but needs a way to hand a socket to the next connection |

**What is left.** Each new port meets the dead link again with its share of the links, and then costs another second. A path that loses only some packets, or only large ones, is left alone while acknowledgements come. A node's connection to etcd gains only the spare socket.

**Tests.** `tests/processes/network/test_dead_paths.py`, whose three cases fail without the fix.
