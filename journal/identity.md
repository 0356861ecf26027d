# A node's identity

**A node records its id, name, rack and cluster on disk at its first start, and refuses to start with others.** It also
records the cluster's id. A machine changes any of them by joining as a new node, which repair already handles.

## The problem

Only the id was on disk. The arena knew the cluster, until a reboot, and nothing knew the name or the rack. On real
processes:

- After one host was renamed, etcd had its id under two names. The member list dropped the older record, and never
  reached etcd's count, so no node that started later got ready.
- After three nodes changed racks, the loss of three racks lost 15 to 23 of 100 critical sessions. Extents had two slots
  in one rack, and repair never compares racks.
- A node that was rebooted with a mistyped `--cluster` founded that cluster and was ready at once, so a rollout went on
  to the next node. By reading, a wrong `--etcd` did the same, which is why the cluster's id is recorded too.

## The options

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Handle each change: repair moves a slot whose node has changed its rack, and a new name retires the old | The tolerance is short until the moves end, and a drain, which goes by name, silently ends. A renamed node also looks exactly like a copy of its folder on another machine, and the two would take the id from each other |
| Draw a new id when something has changed | A typing error in a rollout would empty every node that it reached |
| Draw a new id only if the arena is gone too | A wrong `--arena` looks the same, and the true arena would then belong to nobody |
| Compare with the member record in etcd | It is out of reach with a wrong cluster, and a restart must work without etcd |
| Refuse | It costs an operator who means the change two deletions, and loses nothing |

The address and the zone are left free, because no guarantee rests on them. The record has a checksum, since editing it
is the obvious way around the refusal. Its first line is the whole of the old file, so an old folder keeps its id and is
completed at its next start. That start cannot notice a change, so the member list now also keeps an id's older name, as
replaced.

A copied folder that keeps its name too looks like a node with a new address. The two processes then refute each other's
records without end, and each raises an alarm. Neither gives way, because after a restore of etcd a node must also refute
records that seem newer than its own.

A node that has lost its folder cannot tell a wrong cluster from the first start of a new one. Only the true cluster
can, by not listing it.

## What is removed while the node runs

A removed witness, arena or folder did no harm until the next restart, which could then be of all nodes at once. The
node now looks every second. It copies a removed witness into a new segment, mapped at the same address, so the core
does not notice. An arena cannot be linked again once it has no name, and a copy would need its memory twice, so that
raises an alarm.
