# H3033: one stray member of etcd stops the cluster, and mending it does not help (open)

A test of what shardkeep assumes of its machines and of etcd, by a model, found it on `39d4699b`.

**How it showed.** One of three members came back as an etcd of its own, from a snapshot or blank, while the other two kept the majority. Under plain load, hedged reads led 7 and 6 of 9 nodes to it within a minute. After a snapshot, those nodes served nothing even when the member was mended and they were restarted, and `accept-restore` brought the sessions back. After a blank start, no session could be created until the nodes were restarted. The guide's advice for a single such node, to delete its folder and arena, would lose everything if all followed it (reasoned).

**Cause.** `Catalog::check_reply` believes one reply, and checks it with a write to the same member.

**Proposed cure (untried).** Pass over a member with a foreign id while others answer with the known one.

**Test.** `test_the_cluster_works_once_the_member_is_mended`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
