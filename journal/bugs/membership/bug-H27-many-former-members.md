# H27: former members delayed a start, or prevented it

**How it showed.** With 5,000 former members, nodes took five minutes to get ready after a crash of all. With 65,536 they
never did. Found by the outside review of `0f9f5e8`.

**The cause.** A node must know every record before it is ready. It read them 32 at a time, with pauses as if each belonged
to a running node, and kept at most 65,536.

**The fix.** Pauses and pages go by an estimate of the present members, and a page has up to about 1,024 records. Only
present members count towards the limit. Deleting the records lost, because they are what keeps old gossip from bringing a
member back.

**Tests.** `test_a_cluster_serves_soon_after_all_its_processes_crashed_however_many_members_it_has_had`, and
`FormerMembers.*`.

**The cost,** by reasoning: every node keeps a few hundred bytes for each former member, bounded only by what has registered
in etcd.
