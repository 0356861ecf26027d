# W1006: a client without ports called healthy sessions *lost for now*

**Found by** a model that tried Mooncake's public reports of exhausted ports. 17 of 20 and 11 of 12 resumes were told *lost for now*, with the advice
to run `recover`. An independent matrix of 24 local failures then gave the same answer for routes, name servers, buffers and threads. Where epoll
refused a socket, Asio's exception ended the process.

**Cause.** The fix of W902 knew only of descriptors. Every other dial that failed on the client's own machine counted as the peer's silence.

**Fix.** One rule takes the place of a list: **a dial that could send no packet says nothing of the peer.** That covers every failure of `socket`,
`connect` and `epoll_ctl` themselves. A connection that breaks for lack of memory or buffers counts too. For the next 3 s no
silence of an unreachable peer counts, and the error names the cause. Two things still count: a name that is known not to exist, as a dead pod's, and a
refusal at a name's IPv4 address beside an IPv6 address that this machine cannot use.

A missing route and a lookup without an answer are between the two. The first drafts took both for shortages. But an independent test showed that
no verdict then ever came where the routes to dead racks are withdrawn (H1253), or where a resolver fails for a dead machine's name, as Docker's does.
Such a client now gives up only nodes that the others presume dead.

**What lost.** A list of the errnos that mean a shortage. `EADDRNOTAVAIL` also means that IPv6 is off, `EINVAL` is both a black hole and a full table of
neighbours, and a name server has no errno at all. Treating every shortage like those two also lost: a salvage waits on the
client's own evidence alone.

**Cost.** During a shortage, a process gets no verdict on nodes that really are dead. Repair is not affected, since it follows the members' word.

**Test.** `test_a_client_that_cannot_connect_is_told_unavailable_and_why`.

An independent test then found that a client whose own heap cannot grow is aborted by `std::bad_alloc`, as it always was (H1257). It gives no verdict, and
stays a stated limit.
