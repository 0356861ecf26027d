# H503: a cluster that is full of tiny sessions cannot finish a restore

**Open.** Nothing is lost. The sessions that are left answer *lost for now*, and the command says that the cluster is full.

**How it shows.** On three real nodes of 2 MiB that refused further sessions, the command recovered 775 of 5,735 sessions of a few bytes.
With sessions of about 12 KB it recovered all 184. In the simulator, `salvage` and `rm` worked on those that were left, and all were recovered once
each rack had a second node.

**The cause.** A restore ends all votes, so each session needs a new extent, and its old slots stay with their data. The new ones must fit the
reserves, which are about 6% of an arena. A slot takes some 200 bytes and the session's name. So by reasoning, a full cluster needs sessions that
have about 3 KB on each of their nodes.

**Options** (reasoned, none built). A larger reserve only moves the limit. Voting again in the old slots is what [epochs](epochs.md) forbid. Counting each open slot
twice against new data would close it, and [the like case after a reboot](bug-H49-full-after-a-reboot.md) too, but a node would hold up to half as many tiny sessions.

**Test.** `RollbackInAFullCluster.RecoversTinySessions`.
