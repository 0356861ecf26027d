# H420 and H421: a reader's hold kept its tenant full, and a drain from ending

## What happened

Both were found on real processes, with a stream that had given its first block and was still open.

- **H420.** A tenant at its quota truncated its session of 127 blocks to none, and could not append one. Overwrites were refused too, once the
  session and its held version together had reached the quota. So any reader could make the owner *full*, which [holds](../../decisions/log/one-version.md) were designed to rule out.
- **H421.** After such a truncation, three drains stayed at "1 slots left" for the 60 s that the test waited, and ended when the stream did.

## The causes

A held fragment is lent by the arena, like one that a reply has yet to send. Quotas count those, so that a tenant cannot pin memory by not reading its
replies. The protocol said that held bytes count towards no quota, and no test had a hold and a quota together.

The collector keeps a dropped extent for a reader. No manifest names it, so no steward moves it.

## The fixes

A quota that is about to refuse first makes the node let go of what it holds for that tenant's sessions, as a full arena does. Their dropped extents then go too.
A node that is being drained keeps no dropped extent, just as it keeps nothing of a slot that has moved. In both cases the stream may end as *unavailable*.

Leaving held bytes out of the quota would have saved more streams. It was not built: a tenant could then use each node's free memory beyond its share, and
keep it after the hold's end through replies that it does not read.

## Tests

tests/processes/tenants/test_open_streams.py. Its three cases failed before the fixes.
