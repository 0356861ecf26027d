# S601: a forged mark led an administrator into another tenant's session

**Found by** an independent test of access control, by a model.

**How it showed.** A tenant closed its own extent with a mark that named another tenant's. An administrator's `export`, `put`
or `options --ttl` on the first session then read, changed or deleted the second.

**Cause.** A client follows a closed mark without etcd (R6), and a holder checked a slot's session only for tenants. The mark
also has the successor's addresses, so a tenant chose what an administrator dialled.

**Fix.** All of it is enforced by the holders' guard.

- `rolled()` is the one place where a process takes a mark's word. It notes the session's name in that extent, and every
  request that votes on, writes to or frees one of its slots carries the name. A holder whose slot is another session's answers
  `NO_SLOT`. Reads and listings need no name, since they ask only for records that such a vote has shown. It is the name and
  not the id, because a tenant chooses its ids.
- A holder replaces the contacts in a mark with those of its own member list before it shows the mark to an administrator.
  That covers the marks that are stored already too.
- Ids come from `getentropy`. None guards anything now, but they were raw outputs of a Mersenne Twister.

`recover` and revivals hear only the successors that the manifest reserves. `accept-restore` groups slots by name and id.

**Options that lost.** An administrator could follow only reserved successors, as nodes do. But a reservation is not
announced, so its reads would need etcd after every roll, and its salvage would end early after a rollback. Signing each
successor would break at a rotation of the keys, and leave stored marks unchecked.

**Cost.** After a roll, that handle's writes carry the session's name. A holder that does not know a member yet gives an
administrator no address for it, which then waits for the seal. Nodes or clients of 0.3.0 remain exposed.

**Tests.** `ForgedMark.*`.
