# H22: a client stuck to one bad pod behind the Service

**How it showed.** A new client's resumes timed out while the pod that it had reached was frozen or not ready. Found by the
outside review of `0f9f5e8`.

**The cause.** Every retry used the same connection, and commands asked only once. The simulator has no connections.

**The fix.** When a seed has given no definite answer for a second, later calls get a new connection
(`Transport::reconnect`), which begins with the name's next address. Open calls go on, so a slow node loses nothing. A seed
that is known to be a node's own address is left alone. Commands try each seed up to eight times.

**Tests.** `test_a_new_client_resumes_through_the_service_while_one_pod_is_out`, and
`test_a_command_works_through_the_service_while_one_pod_is_out`.

**The cost,** by reasoning: while no gateway answers, a client makes up to one handshake a second with each such seed. A
command whose seeds all refuse takes 0.7 s longer to fail.
