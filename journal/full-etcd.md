# A full etcd

**Every node probes etcd with a write that changes nothing, each tenant has a quota there, and compaction follows the bytes written.**

**The problem.** With etcd at its quota, `shardkeep status` showed no alarm. Its check of etcd was a linearizable
read, and a full etcd answers those. Errors said "etcd did not answer in time; check that most of its members
are up", which sent the operator the wrong way.

**What a full etcd does** (3.4.23, tried by hand, and now part of the contract test). It refuses every
transaction that contains a put, even if the conditions fail. Reads, deletions and compactions work. We had
feared that read-only transactions are refused too once the file is larger than the quota; at 1,146,880 bytes of
1,048,576 they were not. Deleting a session fails, because it also writes a grave.

| option | |
|---|---|
| Raise the alarm when a write is refused | An idle cluster never raises it, and a node that writes no more never clears it |
| Ask etcd's `Alarm` API | One more call in `Kv`, and it knows nothing of a stalled disk or of missing rights |
| Three chosen nodes probe | The least load. But the other nodes' logs and metrics say that all is well, and it needs a choice of nodes while the member list may be in flux |
| **Every node probes, the more rarely the larger the fleet** | At most 40 probes a second (reasoned). Some node notices within about a second |

The probe is a put under a condition that never holds. etcd judges it as a write and takes it through Raft, and
its revision stays the same, so an idle etcd does not grow. Any error other than *full* raises the alarm only if a
linearizable read then succeeds and a second probe fails, so that elections raise none.

A write that is refused as full now ends at once. Before, it was sent again for 3 s, and held one of the node's
eight turns at etcd's leader meanwhile, which reads need too.

## A quota in etcd

A tenant without a quota on memory could create sessions until etcd was full. One with 30 GiB could do so too, by
padding its manifests (reasoned).

| option | |
|---|---|
| A counter for each tenant in etcd, changed with each manifest | Exact, but all of a tenant's rolls would race for one key, and after a lost rack there are thousands at once |
| The orphan sweeper adds up each tenant's manifests | It lags by five minutes, in which a tenant can write gigabytes |
| A limit on the number of slots | Needs no manifest, but must assume the worst padding for every extent |
| **Each node charges its slots their part of the manifest** | No message and no key is added. It uses the limit that already travels with Ping and Agree |

With a quota of 256 KiB, a simulated tenant that padded every mark and rolled for as long as it could got to
153 KiB in etcd by itself, and 107 KiB by leaving its rolls to stewards (`tests/io/access/etcd_quota_test.cc`).

## Compacting by volume

etcd keeps old values until it is told to compact, which nodes did every 30 s. A client that rewrote a manifest
of 700 KiB a hundred times a second would add 2 GiB in that time (reasoned).

We first designed a limit on each tenant's rate of writes. It needs a share for each node, and among 4,000 nodes
one manifest each is already 3 GB; it would also have held up the rolls that a lost rack calls for. Instead each
write now starts a compaction with a chance of its size over 32 MiB. That needs no state and refuses nobody. The
history between two compactions is 32 MiB on average whoever writes it, and exceeds 512 MiB once in nine million
times (reasoned; it assumes that etcd compacts faster than it is written).
