# A full etcd

**Every node probes etcd with a write that changes nothing, each tenant has a quota there, and compaction follows the bytes written.**

A full etcd refuses every put, but answers the linearizable read with which `status` checked it. The probe is a put under a condition
that never holds, so an idle etcd does not grow. All options were weighed by reasoning.

| option | |
|---|---|
| Raise the alarm when a write is refused | An idle cluster never raises it, and a node that writes no more never clears it |
| Ask etcd's `Alarm` API | One more call in `Kv`, and it knows nothing of a stalled disk or of missing rights |
| Three chosen nodes probe | The least load. But the other nodes' logs and metrics say that all is well, and it needs a choice of nodes while the member list may be in flux |
| **Every node probes, the more rarely the larger the fleet** | At most 40 probes a second (reasoned). Some node notices within about a second |

A tenant could fill etcd by creating sessions, or by padding their manifests. Under a quota of 256 KiB, a simulated one now gets to 153.

| option | |
|---|---|
| A counter for each tenant in etcd, changed with each manifest | Exact, but all of a tenant's rolls would race for one key, and after a lost rack there are thousands at once |
| The orphan sweeper adds up each tenant's manifests | It lags by five minutes, in which a tenant can write gigabytes |
| A limit on the number of slots | Needs no manifest, but must assume the worst padding for every extent |
| **Each node charges its slots their part of the manifest** | No message and no key is added. It uses the limit that already travels with Ping and Agree |

Compacting every 30 s let a client that rewrote a large manifest add 2 GiB meanwhile. A limit on each tenant's rate would have held up
the rolls after a lost rack. Instead each write starts a compaction with a chance of its size over 32 MiB, which needs no state.
The timer went later, since it then answered the same question. Only a full etcd, which takes no writes, is compacted by the probe.
