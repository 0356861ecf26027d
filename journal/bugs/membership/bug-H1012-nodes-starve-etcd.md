# H1012: nodes starved the etcd that they were waiting for

A stress test of the real programs, by a model, found it on `39d4699b`.

**How it showed.** With 40 nodes, etcd and 8,000 sessions on three cores, 337 and 519 sessions had come back a minute after a power cut, against 4,764 with
`--nice=0` (measured). One node counted 8,490 failed rounds and 11 placements.

**Cause.** Two things fed each other. A round that found most slots gone was repeated every few milliseconds while the manifest was being read, although only that
read could bring news. That kept the cores busy, so every node raised itself to nice -10, where it weighs nine of etcd's threads.

**Fix.** Such a round is repeated only once the read has ended. And a node gives up its priority for ten seconds whenever a member of etcd *on its own host* takes
over 250 ms. An address is the host's own if it can be bound.

| Option (reasoned) | Why it lost |
|---|---|
| Give way whenever etcd is slow | A storm comes with an election, and nodes would then fall behind their hosts' other programs for an etcd that is elsewhere |
| Never go first on a host with etcd | Small sites would lose the sixfold gain of [the weight](../../decisions/flow/scheduler.md) for good |
| Raise etcd too | It is not ours, and may be another user's |

**What is left.** The Debian unit's `CPUWeight` is fixed. One node has few threads, so it cannot take all of a host's cores, and the tuning page says to give etcd the same weight.

**Tests.** `SlowEtcd.*` and `test_a_node_gives_way_while_the_etcd_on_its_host_is_slow`.
