# S5: unread replies kept freed fragments outside the quota

**How it showed.** A tenant with a quota of 30 MiB filled the nodes, and had another tenant's session evicted. Found by the
outside review of `0f9f5e8`.

**The cause.** A queued reply of one byte keeps its whole fragment in the arena. The quota counted only what the records list.

**The fix.** The store counts a fragment that is freed while it is lent against its session's name, until the last reply has gone
(`store/unlisted_bytes.h`). The count outlives the session, and the quota includes it. Closing slow connections instead would have
hit honest readers on slow links.

**Tests.** `test_replies_that_are_never_read_do_not_let_a_tenant_fill_the_nodes`,
`Store.AFreedFragmentCountsAgainstItsSessionUntilItHasBeenSent`.

**The cost.** A tenant at its quota gets freed memory back only once its readers have taken their replies (reasoned).
