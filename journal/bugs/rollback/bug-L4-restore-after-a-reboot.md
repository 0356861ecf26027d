# L4: a restore of etcd lost sessions if a node had rebooted or restarted

Found by the outside review of `0f9f5e8`.

**How it showed.** After the documented restore, sessions that had not moved since the snapshot were *lost*, and switching
to a newer snapshot did not work.

**Cause.** A node kept etcd's id only in its process, so after a restart it took the restored etcd for the old one. It freed
what the snapshot did not name. Stewards that had noticed the restore went on working through it, and closed extents that
they then could not seal.

**Fix.** A node records etcd's id in its folder, in `etcd-id`, and replaces it only under `trust_catalog`. A steward whose node
has noticed a restore starts no pass. The gateways that a steward has met are named by their ids, so a new machine at
one's address is not used in its place. Both changes only make a node do less.

**An option that lost.** Spreading the alarm by gossip tells no node with a folder anything that its next call to etcd does not,
and one node that returns after the restore has been trusted would alarm the whole cluster again.

**Tests.** `RolledBackEtcd.*`, `*have_not_moved*`, `*newer_snapshot*`.

**Cost** (reasoned). Nothing is repaired between a restore and the restart with `trust_catalog`. A node that was off during
the restore needs that setting too, where it used to join silently.
