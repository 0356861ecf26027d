# H2: nodes lost etcd as its members were replaced

**How it showed.** After the documented replacement of all members, no session could be resumed. Found by the outside review
of `0f9f5e8`.

**The cause.** A node read their addresses once, and nothing asked for a restart. The simulator's members have no addresses.

**The fix.** A node reads `etcd` from its file again when that changes (`app/daemon/etcd_members.cc`). A new address is used
only after it has answered with the id of the node's own etcd, because one answer from another would raise a lasting alarm.
The old addresses stay until a listed one can be used, and a file that does not load changes nothing. Asking etcd for its
members lost: the addresses that they advertise need not be the ones that nodes can reach, and by default are localhost.

**Tests.** `test_the_cluster_serves_after_etcds_members_were_replaced_one_at_a_time`, and
`test_a_running_node_follows_its_file_but_not_to_another_etcd_or_into_a_mistake`.

**The cost,** by reasoning: a node reads a small file every two seconds. One that has `--etcd` as a flag still needs a
restart, as any change of a flag does.
