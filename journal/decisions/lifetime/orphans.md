# Sessions with no holder

**One node sweeps all manifests at a fixed pace, reports sessions that have no holder, and expires them only on proof.**

A steward is one of a session's holders. So after every node had lost its memory, nobody counted a lost block, and no session expired.
These figures are reasoned, for 4,000 nodes and 60,000 sessions.

| option | |
|---|---|
| A node that starts empty reads what it used to hold | etcd has no index by node, so each would read all manifests: 240 million reads after a power cut. It also misses nodes that never come back |
| An index by node in etcd | 15 more writes in every roll |
| A lease for each session | Every write would have to reach etcd |
| Each node sweeps a share of the names | Keys are ordered by name and not by a hash, so every node would list all of them. The shares also move with every change of the member list, and times to live would begin again |
| **One node sweeps, at a fixed pace** | 200 manifests a second from any member's copy, beside the 1,000 that the holders' caches read. A sweep takes five minutes, and after a total loss the first page shows it |

With 60,000 sessions on three real nodes, all were reported within 320 s, for 2% of a core in etcd. Expiry began after 640 s, with a time
to live of 240 s, and went at 61 sessions a second.

The time of the last use was lost with the memory, so the time to live counts from a proof that the session can no longer be used.
`spec/expiry.pml` has the rule.

- **The member list is no proof.** It may be older than the manifest, and then new nodes look like gone ones.
  Each node is asked, and names itself in its answer. A node that is not in the list is looked up in etcd's
  register, at a revision no older than the manifest.
- **A lost end is not enough.** The first design expired every session whose open extent had lost its majority.
  But after a restart without witnesses all data is intact, and an operator may need longer than the time to live
  to get it back. Asking that no slot at all be left fails the other way: if ten of 200 racks survive, half of
  the sessions keep one useless fragment. The rule is fewer than k slots in every extent.
- **A poll of all nodes was built and removed.** It looked for slots of an extent that etcd had not been told
  of. A successor is reserved in the manifest before it is used, so it is enough to prove the loss of the
  reserved ones too, and to compare the manifest in the deletion.
