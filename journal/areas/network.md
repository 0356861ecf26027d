# Connections, TLS and threads

**What holds now.** Asio only [says when a socket is ready](../decisions/network/transport.md), and we make the transfers. All calls to a
peer [share one connection](../decisions/network/shared-connections.md) until their traffic is long. The core stays on one thread, and
[workers](../decisions/network/threads.md) share the work on bytes. The usual handshakes of TLS are [our own](../decisions/network/lean-handshakes.md), until AWS-LC replaces them, and [we frame the
records](../decisions/network/tls-records.md). Nodes [send with `sendfile`](../decisions/network/zero-copy.md), and [one
loop](../decisions/network/coding-kernels.md) codes and checksums. [Handshakes take turns](../decisions/network/order-in-a-crowd.md) behind working sessions' requests.

**What lost.** io_uring, `MSG_ZEROCOPY` and `splice`. Extra event loops for fast streams. Three limiters on dialling. [Lent
connections](../decisions/network/lent-connections.md), which are quicker but need a full mesh.

**What its bugs have in common.** A client or a node kept to one dead or wrong way although another was open: the first seeds, one pod
behind a service, a name server, or an old member of etcd. Two are stale reads of etcd.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [Making bytes cheap](../decisions/network/cheap-bytes.md)
- [One loop codes and checksums](../decisions/network/coding-kernels.md)
- [What a cold start costs](../decisions/network/cold-start.md)
- [Bounding connections](../decisions/network/connections.md)
- [What a request costs a node](../decisions/network/cost-of-a-request.md)
- [Crowds of new clients](../decisions/network/crowds.md)
- [Fewer requests for a resume](../decisions/network/fewer-messages.md)
- [Where TLS's time went: the key exchange](../decisions/network/handshakes.md)
- [Lean handshakes](../decisions/network/lean-handshakes.md)
- [Connections that the host's node lends](../decisions/network/lent-connections.md)
- [Who waits for whom in a crowd](../decisions/network/order-in-a-crowd.md)
- [Resumes in one process take turns](../decisions/network/resumes-take-turns.md)
- [One connection to a peer, until traffic is long](../decisions/network/shared-connections.md)
- [Threads share the work on bytes, and nothing else](../decisions/network/threads.md)
- [Serving bytes with TLS: our own records, VAES, and a node's workers](../decisions/network/tls-records.md)
- [Asio for readiness, our own reads and writes](../decisions/network/transport.md)
- [One session at 100 Gbit: workers wait for busy sockets](../decisions/network/watched-sockets.md)
- [What limits a large resume on 100 Gbit/s, and how workers wait](../decisions/network/worker-pool.md)
- [Copying against zero-copy sends](../decisions/network/zero-copy.md)

## Bugs

- [L1: a node that lost power during a handshake was never reached again](../bugs/network/bug-L1-handshake-deadline.md)
- [H2: nodes lost etcd as its members were replaced](../bugs/network/bug-H2-etcds-members.md)
- [H4: a dead name server or address kept nodes from etcd](../bugs/network/bug-H4-reaching-etcd-by-name.md)
- [W14: a very late create made a session that was lost from birth](../bugs/network/bug-W14-late-create.md)
- [W16: a stale read of etcd made a resume say *not found*](../bugs/network/bug-W16-stale-not-found.md)
- [H22: a client stuck to one bad pod behind the Service](../bugs/network/bug-H22-stuck-behind-a-service.md)
- [H24: a node that started before its name server stayed down](../bugs/network/bug-H24-start-before-the-name-server.md)
- [H33 and H34: a client timed out before it came to a living node](../bugs/network/bug-H33-H34-silent-gateways.md)
- [W51: a stale read of etcd made a create say *exists*](../bugs/network/bug-W51-stale-exists.md)
- [H86: a change that was lost at several gateways waited 15 s for each](../bugs/network/bug-H86-lost-changes.md)
- [H110: `put` to a session that exists failed while etcd had no majority](../bugs/network/bug-H110-put-without-a-majority.md)
- [H131: no operator's command worked while the first six seeds were silent](../bugs/network/bug-H131-silent-first-seeds.md)
- [H186: a new client misses the only live seed of a long list](../bugs/network/bug-H186-one-live-seed.md)
- [H307, H308, H309, T301: other people's etcd, authorities, hosts and editors](../bugs/network/bug-H307-others-etcd-and-tls.md)
- [H1016: one dead path among several passed for a dead node](../bugs/network/bug-H1016-dead-path.md)
- [H4061: a stalled worker let a timeout overtake a reply that had arrived](../bugs/network/bug-H4061-a-stalled-worker-hid-a-reply.md)
