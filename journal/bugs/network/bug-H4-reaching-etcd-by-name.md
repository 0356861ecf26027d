# H4: a dead name server or address kept nodes from etcd

**How it showed.** After a restart of etcd, nodes never reached it again. Found by the outside review of `0f9f5e8`.

**The cause.** A connection was replaced two seconds after a call had been given up, which threw away a look-up that takes
five with a dead name server. And each new connection began with the name's first address. The simulator has no names.

**The fix.** The time of a look-up no longer counts as the server's silence, and connections share the transport's look-ups.
A new connection begins with the address that was dialled longest ago (`io/etcd/grpc_client.cc`), so it also gets past one
that accepts connections and then says nothing.

**Tests.** `test_nodes_reach_etcd_again_while_a_name_server_is_dead`, and
`test_nodes_reach_etcd_by_a_name_one_of_whose_addresses_is_dead`.

**The cost,** by reasoning: none. Each silent address of a name still takes two to five seconds.
