# T8: no alert fired for two outages

**How it showed.** Nobody was paged while writes failed as *full*, or while no node could reach a healthy etcd. Found by the
outside review of `0f9f5e8`.

**The cause.** `ShardkeepFull` looks at the sum of free memory, but new data needs room in many racks. Only etcd's own
metrics watched etcd.

**The fix.** Each node exports whether it takes data, by the test that placement uses, and `ShardkeepTooFewRacksWithRoom`
counts racks. A node whose probes twice get neither a write nor a read through etcd's leader logs and exports that, and
`ShardkeepEtcdOutOfReach` pages if half of the nodes do. It is not one of a node's alarms, because those page for a single
node.

**Tests.** `test_somebody_is_paged_when_writes_fail_as_full`, `test_somebody_is_paged_when_no_node_can_reach_etcd`,
`Admin.EtcdIsOutOfReachWhileItIsDownAndNotDuringAnElection`, and two cases in `tests/cli/alerts_test.yml`.

**The cost,** by reasoning: two series for each node. A node without etcd probes up to four times as often.
