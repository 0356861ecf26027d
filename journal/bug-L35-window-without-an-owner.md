# L35 (open): a window that a truncation has left bulk stays so while the session has no owner

**How it shows.** A truncation during an outage or in a full cluster leaves blocks of the critical window bulk, and the owner closes
the session before the cause has gone. They then survive only two racks until the next resume. `info` says that they are bulk.
This is what the fix of L12 has left, as its author noticed. P35 excuses it while the blocks are lost or the cluster is full, but not afterwards.

**The cause.** A block's class changes by a record in the log, and only an owner writes records.

**No fix has been tried.** A steward that wrote the record would have to take the session, and so fence an owner that is merely idle. It could
instead keep a critical block's number of fragments for every block in the window, but repair, trimming and `status` would all have to
agree on that, and `info` would still say bulk. Until then, resume such a session once the outage is over.

**Tests.** `WindowWithoutAnOwner`.
