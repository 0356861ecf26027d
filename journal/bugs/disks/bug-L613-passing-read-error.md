# L613: a passing read error destroyed fragments

**Found by** an independent test of the disks, by a model.

**How it showed.** Reads gave EIO for a moment on three disks. Intact critical blocks were *lost* for good.

**Cause.** The drive hid the error, the buffer failed its checksum, and the store dropped the fragment. At a start, it took
the last commit's fragments for torn in the same way.

**Fix.** A read now says whether it failed. Every fragment of such a read is *unreadable*, even if its checksum holds. The first fix
trusted the checksum, and a reused buffer often had the right bytes, so a move ended onto a disk that could read nothing.

- It stays in the index. Listings leave it out, so repair rebuilds it, and the new bytes replace it.
- Every request for it reads it again, and so does a timer, one fragment at a time. A success makes it count again.
- A holder never denies having it to a proof of loss.
- A listing names it apart. While its block is lost without it, no node with a part of that block may leave its slot. The first fix
  lacked this, and an independent test of it, by a model, lost 9 blocks of 10 by draining the failing nodes.

**Options that lost** (reasoned). Ending the node at any read error would make one bad sector cost the whole disk at every
start. Probing other pages to tell a bad sector from a bad path fails where only a part of a volume is away.

**Cost.** A block that true bad sectors have destroyed beyond the tolerance is never proved *lost*, since no node can know
that the error will stay. Its reads wait and then fail, until the operator empties those disks.

**Tests.** `ReadErrors.*` and `test_blocks_outlive_a_passing_read_error`.
