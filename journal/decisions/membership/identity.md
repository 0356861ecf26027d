# A node's identity

**A node records its id, name, rack and cluster on disk at its first start, and refuses to start with others.** It also
records the cluster's id. A machine changes any of them by joining as a new node, which repair already handles.

Only the id was on disk. After one host was renamed, no node that started later got ready. After three nodes changed racks, the loss of
three racks lost 15 to 23 of 100 critical sessions. A node with a mistyped `--cluster` founded that cluster, and was ready at once. The
options were weighed by reasoning:

| Option | Why not |
|---|---|
| Handle each change: repair moves a slot whose node has changed its rack, and a new name retires the old | The tolerance is short until the moves end, and a drain, which goes by name, silently ends. A renamed node also looks exactly like a copy of its folder on another machine, and the two would take the id from each other |
| Draw a new id when something has changed | A typing error in a rollout would empty every node that it reached |
| Draw a new id only if the arena is gone too | A wrong `--arena` looks the same, and the true arena would then belong to nobody |
| Compare with the member record in etcd | It is out of reach with a wrong cluster, and a restart must work without etcd |
| Refuse | It costs an operator who means the change two deletions, and loses nothing |

The address and the zone are left free, because no guarantee rests on them. Two processes with copies of one folder both raise an alarm,
and neither gives way, because after a restore of etcd a node must also refute records that seem newer than its own.

A node that has lost its folder cannot tell a wrong cluster from the first start of a new one. Only the true cluster
can, by not listing it.
